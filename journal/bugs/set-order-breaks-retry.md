# A repeated write with a set got `idempotency_key_reused`

- **Found by** an independent tester of the clients.
- **Symptoms:** After a restart, the same Python or Java call with the same key was refused, although it had applied.
- **Cause:** Both clients encoded a set in its iteration order, which differs between processes.
- **Fix:** They sort it. A Java set with a defined order keeps that order.
- **Cost:** An array that is written from an unordered set is now sorted.
- **Test:** `test_encoding_of_a_set_does_not_depend_on_its_iteration_order`, `JavaValuesTest`.
