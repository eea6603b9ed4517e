# A catch-up never finished scanning a large change index

- **Found by** an independent tester of heals.
- **Symptom:** while a third site was down and 7 million keys of a partition were indexed for it, a split of 5 s between two others never healed.
- **Cause:** the source scanned the whole index before its first chunk. After 3 s the receiver asked again, and the source started over.
- **Fix:** [no timeout restarts a transfer](catch-up-floods-link.md). The scan also returns one key after every 1,024 skipped rows. That row
  changes nothing, but bounds the work per chunk and advances the position, so a new leader resumes there and the status sees progress.
- **Cost:** one row of ids for each 1,025 skipped ones. The scan's time still follows the size of the index.
- **Tests:** `ChangeIndexScanTest`, `SlowLinkTest.catchUpWhoseFirstChunkTakesSecondsIsNotRestarted`.
