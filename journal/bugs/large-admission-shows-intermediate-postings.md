# A large admission showed postings between two deltas of one key

- **Found by** an independent tester, from the code. One run on real processes did not show it.
- **Symptom:** if one epoch of megabytes changed a key's term and changed it back, a query in another site could omit the key, although every get matched.
- **Cause:** the [fix for large epochs](large-epoch-exhausts-heap.md) merged batches in log order, and queries ran between them.
- **Fix:** a slice merges all deltas of one key. A key with over 1 MiB of deltas takes several slices, during which the replica serves no query.
- **Cost:** 8 bytes of memory per unmerged delta instead of 2, and reads of the delta log in key order. The time was not measured.
- **Tests:** `ResumedCommandTest.largeEpochMergesAllDeltasOfAKeyInOneSlice` and `keyWithMegabytesOfDeltasIsFinishedFirstAfterARestart`.
