# Joining a group took access away

- **Found by** independent testers of reports and of access control.
- **Symptom:** a national reader who joined a regional writing group silently got regional counts. Groups with over 10,000 values together got 413 for every request.
- **Cause:** the highest role applied, whichever role the request needed. The combined values passed through the condition `in`, whose limit is for requests.
- **Fix:** the least restricted of the groups with a sufficient role applies, and a restriction builds its ranges directly.
- **Cost:** reads and writes of one user can have different hidden fields.
- **Test:** `AccessControlTest.joiningAWritingGroupKeepsWhatAReadingGroupPermits` and `groupsAddUpBeyondTheLimitOfARequestsList`.
