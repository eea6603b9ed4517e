# A revert displayed retracted increments

- **Found by** an independent tester of reverts and event times.
- **Symptom:** A counter displayed 1, because a `null` had retracted 100. After a job's `set`, `unset` or delete and its revert, it displayed 101.
- **Cause:** The revert restored all increments as one assignment with the latest time.
- **Fix:** Beside a retraction, that assignment lists the sums on each side of it (`RestoredAmount`), and a read divides it. Another job's revert lowers those sums too.
- **Still open:** A `null` that arrives after the revert cannot divide the assignment. Storing all times there would put them into every context.
- **Cost:** About 50 bytes for each restored run of such a counter, in the record and its contexts.
- **Test:** `RetractedCounterTest.revertRestoresTheDividedCounter`.
