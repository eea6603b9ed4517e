# A page of keys was refused for its terms

- **Found by** an independent tester of resource limits.
- **Symptom:** A page of 100 keys got 413 if the indexed values had 300 KB.
- **Cause:** The gateway kept each hit's term, and counted it toward the response.
- **Fix:** It keeps only the last term, for the cursor.
- **Cost:** Two small objects per row. Not measured.
- **Test:** `LargeQueryTest.termsBeyondTheResponseLimitDoNotRefuseAPageOfKeys`.
