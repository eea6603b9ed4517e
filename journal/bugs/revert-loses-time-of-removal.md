# A revert lost the time of another writer's removal

- **Found by** an independent tester of reverts and event times.
- **Symptom:** A job and an older message removed the same set element. After the job's revert, a still older `add` was accepted.
- **Cause:** A removal left no [tombstone](redelivered-add-restores-element.md) beside one with the same or a later time, and the revert replaced that one.
- **Fix:** A job's tombstone has the id of its job, and spares no other write its own.
- **Cost:** 8 bytes for each tombstone of a job. A job's repeated `remove` is a write, whose older tombstone is pruned.
- **Tests:** `UnchangedRemoveTest.keepsItsTimeAfterTheRevertOfALaterRemove` and `repetitionsByAJobDisplaceNoOtherTime`.
