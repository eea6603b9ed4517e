# History and revert ignored `deleted_concurrently`

- **Found by:** independent testers of the core and of the features.
- **Symptom:** A delete that an edit survived was listed as an update, and its revert left the mark. The revert of a `keep` did nothing, and that of a marked record's delete removed the mark.
- **Cause:** An entry omitted the existence entries, and took its operation from the record's presence.
- **Fix:** An entry holds them, and `ExistenceRevert` treats them as a slot. The record of an earlier entry counts as unmarked.
- **Cost:** A revert that changes only the mark reports no change of a field.
- **Tests:** `RevertScenarioTest.listsAndUndoesADeleteThatAnEditHasSurvived`, `RevertPropertyTest.restoresAnyFormerRecordAfterAnyJob`.
