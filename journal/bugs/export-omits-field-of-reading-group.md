# An export omitted a field that a reading group shows

- **Found by** a test of users with several groups.
- **Symptom.** A user whose writing group hides `hiv`, and whose reading group shows it, got an export without `hiv` in the records of the writing group.
- **Cause.** An export needs contexts, and a read with a context hides what the writing group hides.
- **Fix.** If the user's groups hide different fields, the export reads each page again with `omit_context`, and repeats both reads for a record that has changed between them. `_base` marks the added fields, and has a digest of each. An import into the exported table leaves them out, and rejects a row that changes one.
- **Rejected.** A context that covers all readable fields: a form with it could remove a field that its writing group hides.
- **Cost.** Such a user's export reads each record twice, and its audit events name each key twice. The `curie` command of 0.3.0 does not know the mark, and takes those fields for edits.
- **Tests.** `GroupUnionTest.exportHasTheFieldsOfAReadingGroup`, `importWritesNoExportedFieldThatItsContextHasNotRead` and `exportOmitsAFieldThatAllGroupsOfItsRecordHide`.
