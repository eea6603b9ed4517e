# A discard removed the counter value that its user kept

- **Found by:** the developers' model of counters, once it computed the effect of discards by itself.
- **Symptom:** Two assignments differed at the read, and had equal values by the discard of one. Both were discarded.
- **Cause:** An id names all equal values. Only objects were checked for having become equal since the read.
- **Fix:** Such a discard gets 412.
- **Cost:** The user must read again.
- **Test:** `RecordCopyTest.discardIsRefusedIfItsAssignmentHasBecomeEqualToTheKeptOne`.
