# The retry of an applied write got 404 after its table's drop

- **Found by** an independent tester of the core.
- **Symptoms:** A write with an `Idempotency-Key` applied, and its table was emptied and dropped. The retry got `unknown_table`, which says that nothing was applied.
- **Cause:** The gateway refused the table before the partition had looked up the key.
- **Fix:** Such a write goes to its partition as a refusal that an earlier result overrides, like one whose version has become invalid. The refusal is not recorded, so the key can be used once the table exists again.
- **Cost:** A write with a key to a dropped table needs its partition's majority to get its 404.
- **Test:** `RetryAfterDropTest`.
