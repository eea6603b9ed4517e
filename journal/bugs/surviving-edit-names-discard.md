# The surviving edit named a discard

- **Found by:** a review of the code, without a reproduction on real processes.
- **Symptom:** After a discard, `surviving_edit` had the discard's site and time.
- **Cause:** It was the latest of all stored entries, resolutions included.
- **Fix:** It is the latest visible entry or, without one, the latest discarded value.
- **Cost:** None.
- **Tests:** `ObjectConflictTest.survivingEditIsNotADiscard`, `survivingEditOfAnEmptyRecordIsTheDiscardedWrite`.
