# A revert lowered a counter that another site had assigned concurrently

- **Found by:** the developer of the history, who documented it as a limit.
- **Symptom:** A job added 5, a user in another site set 10, and the revert gave 5.
- **Cause:** The subtraction was an increment that the assignment had not observed.
- **Fix:** Each part of a `Subtraction` names the increments that it cancels, and counts only while they do.
- **Rejected:** A run for each job grows a counter with every job, reverted or not. A raised floor loses one of two jobs that are reverted in two sites.
- **Second fix:** Beyond 16 increments of one run, a part covers several, and an assignment that observed only some of those was still lowered. The exact amounts need space for each increment, so they are in the revert's `Cancellation`. A read splits a part with them. That entry is in no context, and is pruned once all sites have seen it, unless it splits a part.
- **Failed attempt:** A split at any floor inside a part also counted increments before the part's start. A subtraction now stores its first sequence.
- **Cost:** Until it is pruned, a cancellation takes a few bytes for each increment that differs from its predecessor in amount or distance.
- **Tests:** `RevertScenarioTest.doesNotLowerACounterThatAnotherSiteHasAssignedConcurrently`, `revertsOfTwoJobsInTwoSitesBothCount`, `doesNotLowerAConcurrentAssignmentAmidManyIncrements`, and `RevertPropertyTest.resetsThatAreConcurrentWithARevertOfManyIncrementsNeedNoRepetition`.
