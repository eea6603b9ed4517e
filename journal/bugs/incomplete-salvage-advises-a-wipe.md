# An incomplete salvage exited with 0, and advised a wipe

- **Found by** a review of the code.
- **Symptom.** With silent nodes or missing partitions, `site salvage` printed a warning and "Wipe and restart the site". The wipe could destroy the only copy of acknowledged writes. A rejoin without some partitions exited with 0, after which the manual says to delete the salvage.
- **Cause.** The warnings did not reach the exit code.
- **Fix.** The salvage names each loss, and fails unless `--accept-loss` repeats all names. One silent node counts too, because the other holder of a write may have been emptied or rolled back. The rejoin exits with 1 after it has merged the other partitions.
- **Cost.** The salvage of a site that has lost nodes for good takes two runs, unless the operator names them at once.
- **Tests.** `SiteCommandsTest.siteThatLostPartitionsRejoinsWithTheWritesOfTheOthers`, and `BackupWriterTest.salvageNamesEachLoss` and `rejoinReportsMissingPartitions`.
