# The rejoin of diverged nodes dropped increments that the history could tell

- **Found by** an independent check of the [limits of recovery](../limits-of-recovery.md), and by a fuzzer of the fix.
- **Symptoms.** Both sides had continued one run of a counter, and the rejoin dropped the second side's increments and listed the record. It did not even list it if the dropped entry was a removal, or if the run was dropped at a later fork than the first.
- **Cause.** The sum at the fork was taken only from the cluster's record. The check for dropped increments looked only at totals, under their original dots.
- **Fix.** The history entry of the first increment after the fork holds the run's total before it. `ForkedRuns.splitRuns` starts a new run there. The check now compares the record with its renamed form.
- **Cost.** A rejoin reads its inputs once more, and twice if it finds such a counter. A counter with a form, a discard or a revert is still listed, as is one without a history.
- **Test.** `SalvageMergeTest.counterOfDivergedNodesIsAddedUpFromItsHistoryOrListed`.
