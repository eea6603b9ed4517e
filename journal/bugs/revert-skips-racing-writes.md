# A job's writes that arrived during its revert could never be reverted

- **Found by:** independent testers of the core and of the features.
- **Symptom:** Most records kept a field and an increment of the job, and each repetition reported nothing.
- **Cause:** A write counted as undone if a revert's site had received it, although the plan was older.
- **Fix:** The planner computes each slot's target from all of the job's writes, and plans the difference from the record.
- **Cost:** A repetition lists in `kept` the fields that users have edited since the first revert.
- **Tests:** `RevertScenarioTest.repetitionUndoesTheWritesBetweenAPlanAndItsApplication`, `RevertPropertyTest.restoresAnyFormerRecordAfterAnyJob`.
