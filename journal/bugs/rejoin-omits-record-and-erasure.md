# A rejoin omitted a whole record, or its erasure, for one counter

- **Found by** an independent tester of the backups, as a regression of [an earlier fix](salvage-with-rejoin-is-refused.md).
- **Symptom.** A salvage held an earlier rejoin whose writes the cluster had from an older salvage. Some records lost all writes of the later salvage, and erased records stayed readable in all sites.
- **Cause.** `SalvageMerge.undoRejoins` skipped a key if one of its counters could not be translated, but the merge still covered the dots of its writes.
- **Fix.** Every record is merged. `ForkedRuns.undoRejoins` omits only the entries of such a counter, and the row retains the cluster's entries for it, unless the salvage had removed that counter. The record is listed unless it is erased.
- **Cost.** None. The counter of a listed record still needs a correction by hand, and its history lists the omitted increments.
- **Tests.** In `SalvageMergeTest`: `removalIsMergedWithoutTheAmountOfAContinuedRun`, `untranslatableCounterKeepsItsValueAndTheOtherFieldsAreMerged`, and `salvageWithRejoinsGivesTheSameFieldsAsAHeal`, which now compares the other fields of listed records too.
