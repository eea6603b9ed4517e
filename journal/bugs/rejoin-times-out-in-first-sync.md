# A rejoin timed out during the first sync

- **Found by** an independent tester of the operator's tools.
- **Symptom:** with any token but the bootstrap one, `site rejoin` exited with 4 instead of waiting.
- **Cause:** a site cannot check such a token before its first sync, and answers `no_quorum`.
- **Fix:** the command waits through that error, and says so.
- **Cost:** it also waits for a rebuilt site that has no majority yet.
- **Test:** `BackupWriterTest.rejoinWaitsBeyondItsTimeoutUntilTheSiteChecksTokens`.
