# A keep undid a delete that it had not seen

- **Found by:** two independent testers of the data model.
- **Symptom:** `keep` with an edit recreated a deleted record, unmarked. `keep` alone cleared the mark if another edit had survived the delete.
- **Cause:** The check ran only without edits, and only for an absent record.
- **Fix:** `keep` gets 412 if nothing that the record had at the read remains, or if the record has been marked since.
- **Cost:** A delete leaves no trace, so `keep` also gets 412 after all fields of a marked record were replaced.
- **Tests:** `ReadScopeTest.keepWithAnEditUndoesNoDelete`, `keepDoesNotClearAMarkThatItsReadLacked`.
