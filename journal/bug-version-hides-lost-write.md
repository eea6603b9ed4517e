# `Curie-After` passes although its version saw a lost write

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** After a rollback, a client got `not_found` for its own record.
- **Cause:** A version names the branch of one partition, and epoch numbers are reused.
- **Fix:** Open; nothing was built. A term id in the version would need the term history on every gateway, and would still miss the fork's own epoch.
- **Cost:** None.
- **Test:** Expected to fail: `UndetectedRollbackTest.versionThatSawALostWriteOfAnotherPartitionIsRefused`
