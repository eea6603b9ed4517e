# An add or increment got 428 after a `null` had merged with an older value

- **Found by** an independent tester of the core. It was a regression; no release had it.
- **Symptoms:** After a split, a field displayed a timed `null` over another site's older set, counter or map. The source's next `add`, `increment` or new dotted name got `context_required`.
- **Cause:** An edit below a displayed blank always removed the values that the blank hides, which needs a context or `overwrite`.
- **Fix:** Without that permission, the edit is added beside the blank and those values, as a concurrent edit is. The blank goes on hiding them.
- **Cost:** The conflict remains until a write with a context resolves it.
- **Test:** `MergedRetractionTest`.
