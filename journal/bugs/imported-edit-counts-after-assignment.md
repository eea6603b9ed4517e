# An imported edit counted again after an assignment

- **Found by:** an independent tester of the import.
- **Symptom:** Two sites imported one edit of an exported counter, from 0 to 1, and one then assigned 10. The heal gave 11.
- **Cause:** The assignment removed its site's copy with the id by which the other was recognized.
- **Fix:** An assignment keeps the ids of the edits that it replaces, and of the assignments before it, and includes any copy of them. A later import of the row takes another id.
- **Unchanged:** After an `unset` or a delete, the other site's copy survives alone, like any write that the removal did not observe. Dropping it would need a tombstone. An independent check did not accept that as final, because each delete now [leaves one](../tombstones.md), which could hold the ids until all sites have it. That is left to try.
- **Cost:** An assignment no longer frees the space of imported edits in the record and its contexts; only a removal does.
- **Tests:** `RecordCopyTest.idempotentIncrementStaysReplacedByAnAssignment`, `successiveAssignmentsIncludeOnlyConcurrentCopiesOfAnIncrement`, `CounterPropertyTest`.
