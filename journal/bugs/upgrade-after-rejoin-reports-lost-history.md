# An upgrade directly after a rejoin reported a complete history as lost

- **Found by:** an independent tester of the operations, before the release.
- **Symptom:** After 0.3.0 had rejoined a salvage, and was upgraded before the sites had exchanged its history, every history stayed incomplete and every revert failed.
- **Cause:** The migration took each open gap for missing history. Version 4 also opened a gap for the rows that a rejoin had brought, and did not record that.
- **Fix:** Before it exchanges any history, the first leader of version 5 logs a command that forgets the missing ranges of such gaps if their incarnation is already retired. The gaps are still filled. It is a command because the replicas migrate at different positions of the log.
- **Cost:** A true loss whose incarnation 0.3.0 had retired just before the upgrade is not reported, like any that it had retired earlier.
- **Test:** `HistoryMigrationTest.gapOfVersion4IsLostOnlyIfItsActorIsRetiredAfterTheUpgrade` covers the stored state. The leader's decision was tested only by an upgrade of real processes.
