# A rejoin loses increments after a floor that 0.1.0 pruned

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** The counter was absent, with exit code 0.
- **Cause:** The salvage has only the run's total, and the removed amount was not archived.
- **Fix:** None is possible: a total of 105 may be 100 removed and 5 new, or 5 and 100, with the same bytes in every site. The salvaged site's backlog does not help, because deltas
  hold totals too. `rejoin` now lists these
  records and exits with 1.
- **Cost:** None.
- **Test:** `SalvageMergeTest.incrementAfterAFloorThatWasNotArchivedIsOmittedAndReported`, and `unarchivedFloorLeavesNoTraceOfItsAmount`, which builds both histories. The [upgrade notes](../../docs/install.md#data-of-release-010) state this limit.
