# A revert gave a counter 1 instead of 501

- **Found by:** independent testers of the core and of the features.
- **Symptom:** A job reset a counter with an old context, and its revert lost all increments before that read. A revert also restored only one number of a conflict, left the job's number in one, and gave a wrong sum when it was repeated after a split.
- **Cause:** The planner undid one write after another. It knew a reset only by the totals that it removed, but a reset of a continued run adds a floor instead.
- **Fix:** `CounterRevert` takes the union of the ranges that all unblocked resets removed, and restores each former assignment with that sum. It replaces the assignments of earlier reverts.
- **Rejected:** Restoring the ranges as increments needs no assignment, but they would add silently to another site's concurrent assignment.
- **Cost:** None.
- **Tests:** `RevertPropertyTest.matchesTheModel`, `RevertScenarioTest.restoresTheIncrementsBeforeTheReadOfAReset`.
