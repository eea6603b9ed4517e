# The reverts of two jobs left their counter as 0

- **Found by** an independent tester of reverts.
- **Symptom:** Two jobs incremented a new counter in one site. After both reverts, it was 0 instead of absent.
- **Cause:** A subtraction did not tell whether other writers had increments between its own.
- **Fix:** Each part stores the distances of its increments from their predecessors. A revert removes a run once the distances of all cancelled increments add up to its length.
- **Limit:** If two sites each revert one job at the same time, neither can know that nothing will remain. The 0 then stays until a repetition.
- **Failed attempt:** A cancellation hid a wholly cancelled counter from reads. The record then read correctly, but the computation of its index terms threw, because searches and flags see the stored entries. Presence, type checks and removals would all have to apply cancellations.
- **Tests:** `FormRevertTest.revertsOfTwoJobsRemoveTheirCommonCounter` and `RevertPropertyTest.revertsOfTwoJobsMatchTheModel`.
