# Discards at two levels left a member without a value

- **Found by:** the developers, from the code; a unit test reproduced it.
- **Symptom:** `lab` had two objects, and a dotted `lab.result` competed with the displayed one's. One site kept the other object, which listed the dotted result.
  Another discarded that result. After the merge, `lab` had no result and no conflict.
- **Cause:** Only resolutions of the same path opposed each other.
- **Fix:** A discard also writes a resolution for each member of which it discards one value and keeps another. That one discards nothing, so the merge rule is unchanged.
- **Rejected:** Comparing the levels in the merge. A later discard supersedes only its own level, so the restored value would have vanished again.
- **Cost:** One small entry per such member; the time was not measured. Stored discards keep their meaning.
- **Tests:** `ObjectConflictTest.keptObjectKeepsAMemberThatLostToThatOfADiscardedObject`, and `LiveValuesModel.checkDiscardsLeaveAValue`.

Two related suspicions were not bugs:

- If the kept value was replaced meanwhile, a value remains (`discardsLeaveAValueAfterTheKeptOneWasReplaced`). None remains only after an `unset` of it, as in a serial order.
- A write that observed a discard removes the discarded value, even after an opposite discard has restored it. The same write does so before the sites merge,
  and must, or discarded data would never be removed (`ResolutionTest.writeReplacesAValueThatWasRestoredAfterItsRead`).
