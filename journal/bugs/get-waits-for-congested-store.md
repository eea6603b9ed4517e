# A get waited for the writes of other keys behind a congested store

- **Found by** `SlowStoreTest.backlogThatShedsWritesRefusesNoRead`, whose seed 1 failed once the [record counts](dropped-table-scans-tombstones.md) had moved its run.
- **Symptom:** Six gets of an unwritten key took 516 ms, against a limit of 500 ms. Over 50 seeds, the slowest of 30 gets typically took 220 ms.
- **Cause:** A get's barrier waited until all committed entries were applied, which took several checkpoints. Only a wait for the [worker](large-update-stalls-shard.md) let gets of other keys pass.
- **Fix:** They also pass while the store is congested. The slowest get of those 50 seeds now takes 109 ms.
- **Cost:** A replica scans the keys of its unapplied entries once while it is congested.
- **Test:** `SlowStoreTest.getOfAnotherKeyDoesNotWaitForTheStore`.
