# A restarted node refused the cursors of a replaced index within their minute

- **Found by** an independent tester of the core. No release had this bug.
- **Symptom:** 11 s after a replacement, a restarted node answered an old cursor with `cursor_expired`, and the others with a page. Once, such a cursor got `index_building`.
- **Cause:** the list of retained definitions was only in memory, so a new process dropped the former index. A replica's `index_building` for that index reached the client.
- **Fix:** a new process retains the former definitions that its store still has. A cursor whose definition the replicas have dropped gets `cursor_expired`.
- **Cost:** a restart keeps such an index for up to one more minute.
- **Test:** `IndexReplacementTest.cursorOfAFormerDefinitionOutlastsRestarts`.
