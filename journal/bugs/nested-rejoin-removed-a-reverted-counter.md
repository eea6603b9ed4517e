# A rejoin silently removed a counter after the revert of a rejoined increment

- **Found by** an independent tester of the repairs.
- **Symptom:** A salvage held an earlier rejoin, and the revert of an increment that this had split off its run. Its rejoin removed the whole counter, and exited with 0.
- **Cause:** `ForkedRuns.joinRun` took a floor of the split-off run to mean that the run's beginning was removed too. That holds for an `unset`, but not for a revert.
- **Fix:** Such a run cannot be joined again, whether its floor is stored or pruned. The rejoin keeps the cluster's counter, lists the record and exits with 1, as for other counters that it cannot match.
- **Cost:** The operator has to review that record. With both salvages in one directory, the result is exact.
- **Test:** `RejoinedCounterTest.undoneRejoinReportsARunOfWhichARevertHasRemovedTheEnd`.
