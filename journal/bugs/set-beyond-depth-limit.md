# A set could be the 33rd level

- **Found by:** a review of the code, without a reproduction on real processes.
- **Symptom:** `add` accepted a path of 32 names, after which the record could not be saved as a form.
- **Cause:** The set's own array was not counted as a level.
- **Fix:** The evaluator refuses it. A check in the edit's constructor would have made old logs unreadable.
- **Cost:** None.
- **Tests:** `ApiConformanceTest` (`set_beyond_the_deepest_level`).
