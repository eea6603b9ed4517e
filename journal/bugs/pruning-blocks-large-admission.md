# A pruning made writes wait for a large admission

- **Found by** a developer's review, and an independent tester's lead about the memory of admissions. Unit tests reproduced both.
- **Symptoms:** entries behind a pruning waited for the whole merge. And each partition could hold one delta of any size beyond its share of the heap.
- **Cause:** a pruning drops the deltas that the merge still reads, so it could not overtake it. A batch ended with the delta that exceeded its bound.
- **Fix:** a pruning overtakes the merge, and takes effect after it. A batch ends before such a delta, which is then merged alone.
- **Cost:** after a restart during the merge, the backlog stays until the next pruning. Speed was not measured.
- **Tests:** `ResumedCommandTest.pruningNeitherWaitsForALargeEpochNorDropsItsDeltas` and `batchOfLargeEpochHoldsNoDeltaBeyondItsShare`.
