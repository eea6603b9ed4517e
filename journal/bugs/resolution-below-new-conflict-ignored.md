# An imported resolution was ignored below a new conflict

- **Found by** an independent tester of the clients, with a fuzzer.
- **Symptom:** The file resolved `lab.result` while `lab` came into conflict. The row counted as `outdated`, and the discarded value stayed.
- **Cause:** The displayed object had only the chosen value, so the row looked stored. The other value had moved to a hidden object.
- **Fix:** A row that edits a conflict is rejected if an object around it has come into conflict.
- **Cost:** The repetition of an applied resolution is then rejected too.
- **Test:** `ReimportedFileTest.resolutionBelowANewConflictIsRejected`.
