# A rejoin deleted a counter whose repeated batch had been reverted

- **Found by** an independent tester of replication.
- **Symptom.** A job's batch added 1 to counters of 100. A site that was rolled back to images from the middle of that batch repeated it, and a user reverted the job there. The rejoin then removed the whole counters, and exited with 0. If the lost history had added another 10, it left 111 instead of 110, and listed the records.
- **Cause.** The rejoin assumed that whatever had removed the repetition had also removed the earlier increments. A revert removes only the repetition's own run. The original had continued the earlier run, which was then dropped whole or not changed at all.
- **Fix.** If the dropped history still has the run that the original continued, the rejoin adds a `Subtraction` of the batch's amount. If it cannot tell that amount or that run, it keeps the total and lists the record.
- **A second revert.** The rejoin does not know the job, so its subtraction has an id of its own. A revert's subtraction of the same increment supersedes it, and a cancellation skips a base that has read it. The batch is therefore subtracted once if both histories revert the job, or a user repeats the revert.
- **Limit.** A subtraction groups its parts if a job has over 16 increments in one run, and then may not show which ones it cancels. The rejoin lists a record that already has such a subtraction. One that arrives later can leave the counter wrong by the batch's amount; that was not reproduced.
- **Rejected.** A floor with a new run for the earlier sum would undo a concurrent removal of that sum.
- **Cost.** One entry for each such counter, in an existing format.
- **Tests.** `RolledBackBatchTest.revertedBatchLeavesTheEarlierIncrements`, `revertedBatchLeavesTheIncrementsAroundIt`, `batchThatBothHistoriesRevertIsSubtractedOnce` and `repeatedRevertKeepsAFormThatFollowedTheRejoin`.
