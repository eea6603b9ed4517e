# A revert enlarged a counter for good, and the next one exhausted the heap

- **Found by:** independent testers of the core and of the features, and a design review.
- **Symptom:** After the revert of 6,000 increments, a context had 188 KB. The next revert took minutes, and its retries stopped the node. One revert of a large record's delete stopped two nodes, and another made a record of 17 MB.
- **Cause:** Each increment got its own subtraction, comparing two slots took quadratic time, and a plan had no bound, reservation or cancellation.
- **Fix:** One `Subtraction` for each job and run, with up to 16 parts, replaces those, also the stored ones at a repetition. A run of only the job's increments is removed. The planner decodes only the writes since the job's first, up to a number of values that fits its reservation, and refuses a result beyond the size limit. Planning and writing end when the client leaves.
- **Cost:** On a small heap, a record with very many values gets `too_large`. While a shard plans, its scans wait.
- **Tests:** `RevertScenarioTest.subtractsAnyNumberOfIncrementsWithOneSmallEntry`, `refusesAHistoryWithMoreValuesThanThePlanMayHold`, `refusesARecordThatWouldExceedItsSizeLimit`.
