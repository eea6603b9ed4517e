# A stalled epoch exhausted the heap of the other site

- **Found by** an independent tester of the core.
- **Symptom:** Two of five nodes were down while their site took 330 MiB of writes. Their return stopped the other site, and again at restarts.
- **Cause:** All those writes had one epoch, and an admission decoded all its deltas in every partition at once.
- **Fix:** A large admission stays in the delta log, and is merged in batches. Its keys stayed on the heap, and [exhausted it again](../admission-memory.md).
  A tester of the first version found in the code that requests wait behind a pruning, and that small batches rewrite a record for each delta.
  Leaders now propose no pruning meanwhile, and a batch is as large as an admission that is held in memory.
- **Cost:** Meanwhile scans wait, and the backlog is not pruned. Every admission reads its keys once more, and lists them in one step. Not measured.
- **Test:** `ResumedCommandTest.largeEpochStaysInTheDeltaLogAndServesReads`.
