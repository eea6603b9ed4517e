# A revert displayed retracted increments

- **Found by** an independent tester of reverts and event times.
- **Symptom:** A counter displayed 1, because a `null` had retracted 100. After a job's `set`, `unset` or delete and its revert, it displayed 101.
- **Cause:** The revert restored all increments as one assignment with the latest time.
- **Fix:** That assignment lists the sums at the times that its runs had stored (`RestoredAmount`), and a read divides it. Another job's revert lowers those sums too.
- **Second fix:** It had listed them only beside a retraction, so a `null` that arrived after the revert could not divide it. It now always lists them, and contexts omit them.
- **Third fix:** A run whose last increment was not its latest came back as `null`. A conflict now takes the counter's time from those sums too.
- **Cost:** About 30 bytes for each restored run, or for each of its up to 24 times. They stay in the record until the counter is assigned or removed.
- **Tests:** `RetractedCounterTest.revertRestoresTheDividedCounter`, `retractionThatArrivesAfterARevertHidesTheEarlierIncrements` and `contextHasNoTimesOfRestoredIncrements`.
