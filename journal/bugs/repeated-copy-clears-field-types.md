# An interrupted `restore-table` left its target without field types

- **Found by** an independent tester of the backups, in the code.
- **Symptom.** A target that had the source's `field_types` lost them until the copy ended.
- **Cause.** The source may hold values of other types, so every run cleared them first.
- **Fix.** It clears them only once the site has rejected a record, and then repeats that batch. A repetition of an interrupted run sets them again.
- **Cost.** None measured.
- **Test.** `CopyErasureTest.interruptedRepetitionLeavesTheFieldTypes`.
