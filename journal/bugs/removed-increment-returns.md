# An unset missed the increments of a discarded counter

- **Found by:** an independent tester of the data model.
- **Symptom:** A user read 2, the counter reached 10 and was discarded, and the user unset it. An opposite discard restored 10 instead of 8.
- **Cause:** A suppressed total that was newer than the context got no floor.
- **Fix:** It gets the context's floor. The same mistake was in the removal of discarded set elements, members and values of another type, which are now removed
  too.
- **Cost:** None.
- **Tests:** `ObjectConflictTest.unsetRemovesTheReadIncrementsOfADiscardedCounter`, `formRemovesTheReadElementsOfADiscardedSet`.
