# A set left a member that its read had displayed

- **Found by** `LiveValuesPropertyTest`, at seed 1418.
- **Symptom:** A `set` of a member with an old context left the read value stored, if a concurrent object had hidden that member since.
- **Cause:** For a context without fingerprints, `Baseline` derived what the read had displayed from the objects that are displayed now.
- **Fix:** It derives that from the observed entries alone.
- **Cost:** Such a write copies the record once, if its field is in a conflict of objects.
- **Test:** `LiveValuesPropertyTest.setWithoutFingerprintsReplacesAMemberThatWasHiddenSinceItsRead`.
