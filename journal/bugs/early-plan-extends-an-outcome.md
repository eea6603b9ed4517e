# A late retry of a large write made the leader differ from its followers

- **Found by** an independent tester of the fixes of overload, before their release.
- **Symptom:** a write of 256 KiB repeated an idempotency key while that key expired. Gets of its counter then returned 12 through one node and 13 through the others.
- **Cause:** the leader [plans a large write](large-update-stalls-shard.md) before it is logged, and looked up its outcome for that. A lookup moves the outcome to the current period, so only the leader kept it.
- **Fix:** `IdempotencyTable.hasOutcome` only reads.
- **Cost:** none.
- **Test:** `IdempotencyTableTest.checkForAnOutcomeExtendsNoLifetime`.
