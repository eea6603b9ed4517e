# A salvage through an outdated node missed newer nodes

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** Exit code 0, and none of 200 unreplicated records after the rejoin.
- **Cause:** The first node that answered asked only the nodes of its own layout.
- **Fix:** The command uses the node with the newest layout.
- **Cost:** None.
- **Test:** `BackupWriterTest`
