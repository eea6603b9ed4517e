# The revert of a second job brought back the increments of the first

- **Found by:** an independent tester's comparison of a rejoin with a heal, run after the [fix of bases](form-base-keeps-reverted-write.md).
- **Symptom:** Three jobs were reverted in turn, and the last revert changed 1,280 to 2,048 instead of 1,024. After a rejoin, a revert also left a removed counter as 0.
- **Cause:** The planner restored a base from the history, although another job's revert had removed that base, and a third one the increments that it had read. A rejoin can leave a total whose increments are all removed.
- **Fix:** A revert's entry lists its cancellations, which the planner applies to the history's bases. It omits the bases that another revert has removed, and removes such a total with the job's run.
- **Second fix:** A concurrent write's entry had a base as it was before an earlier revert, which the job's history omits. The planner now takes older bases only from the job's own entries.
- **Cost:** The entry of a revert is larger by its cancellations.
- **Tests:** `RevertPropertyTest.revertsOfTwoJobsMatchTheModel`, `RevertScenarioTest.removesACounterWhoseRunARejoinHasSplitAtItsFloor`.
