# A burst of counts exhausted the heap

- **Found by** an independent tester of resource limits.
- **Symptom:** 1,500 concurrent counts stopped two nodes, and none was refused.
- **Cause:** Each long read copied its index's list of leaves, which no budget counted.
- **Fix:** Snapshots have a share of the heap. Up to 256 further reads wait for it, each for at most 10 s; others get `overloaded`.
  Without that timeout, 723 of the 1,500 clients gave up after 60 s while their counts stayed queued.
- **Cost:** A read that waits repeats its first step. Not measured.
- **Test:** `LargeQueryTest.burstOfLongCountsWaitsOrIsRefused`.
