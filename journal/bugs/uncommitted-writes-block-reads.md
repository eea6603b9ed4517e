# Uncommitted writes blocked the reads of a restarted leader

- **Found by** `FullDiskScenarioTest`, after another fix had changed its schedule.
- **Symptom.** With one replica full and one down, a restart of the third made a partition's reads fail with `no_quorum`.
- **Cause.** A restarted replica refuses reads until it has applied all but 16 of its entries. Here more could not be committed.
- **Fix.** An elected replica counts only its committed entries.
- **Cost.** None.
- **No stale read.** An elected replica with a low commit index may now accept a read during its replay. That check only sends reads to a faster replica: each read still waits
  until its barrier's index is applied. `ReplayReadTest` passes without the check, and fails without that wait.
- **Test.** `FullDiskScenarioTest.readsContinueAfterARestartWithManyUncommittedWrites`.
