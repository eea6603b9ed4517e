# A revert lowered a counter that another site had assigned concurrently

- **Found by:** the developer of the history, who documented it as a limit.
- **Symptom:** A job added 5, a user in another site set 10, and the revert gave 5.
- **Cause:** The subtraction was an increment that the assignment had not observed.
- **Fix:** Each part of a `Subtraction` names the increments that it cancels, and counts only while they do.
- **Rejected:** A run for each job grows a counter with every job, reverted or not. A raised floor loses one of two jobs that are reverted in two sites.
- **Cost:** Beyond 16 increments of one run, a part covers several. An assignment that observed only some of those is exact only after a repetition.
- **Tests:** `RevertScenarioTest.doesNotLowerACounterThatAnotherSiteHasAssignedConcurrently`, `revertsOfTwoJobsInTwoSitesBothCount`.
