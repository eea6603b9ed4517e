# A second discard removed the counter that it kept

- **Found by:** an independent tester of the data model.
- **Symptom:** One update had created two counters in a map. After a discard and a concurrent increment of one, keeping that one removed it.
- **Cause:** A resolution named a run by its first dot, which both counters shared.
- **Fix:** A resolution also names the path whenever the field keeps another entry of the same write.
- **Cost:** 8 bytes per named write or path in a resolution.
- **Tests:** `ObjectConflictTest.secondDiscardKeepsACounterWhoseSiblingWasDiscarded`.
