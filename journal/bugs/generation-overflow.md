# A clock far ahead overflowed a disk's generation

- **Found by** a review of the code; a unit test reproduced it.
- **Symptom:** A start in the year 7000 chose a negative generation, which the detection of rollbacks takes for an old one.
- **Cause:** A generation has 47 bits for the wall time.
- **Fix:** The time is capped at half of that range.
- **Cost:** None.
- **Test:** `LineageTest`.
