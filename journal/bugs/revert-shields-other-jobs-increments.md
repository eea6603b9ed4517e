# One job's revert kept another job's increments from being reverted

- **Found by** independent testers of the core and of the data types.
- **Symptom:** With two jobs on one counter, the result depended on the order of their reverts. A job's increment stayed, a user's increments counted twice, or a removed number returned with a job's form.
- **Cause:** A revert restores removed increments as an assignment, which did not say what its number consists of.
- **Fix:** Such an assignment has terms, as a base does. The other job's cancellation takes its increments out, also if it is concurrent, and no revert adds a span that the terms already have. An assignment that stands for another job's form carries the value that counts once that form is reverted.
- **Failed attempt:** [Floors for the removed increments](reverts-of-two-jobs-count-twice.md) could not name the middle of a run. The terms replace them.
- **Cost:** About 20 bytes for each restored run, in the record and its contexts.
- **Tests:** `RevertPropertyTest.revertsOfTwoJobsMatchTheModel`, `revertsOfTwoJobsAmidResetsCountNothingTwiceAndNeedNoRepetition` and `SplitFormRevertTest.revertOfARemovalRestoresNoIncrementThatAnotherSiteHasReverted`.
