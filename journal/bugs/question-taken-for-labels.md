# A first record with a question was rejected as labels

- **Found by** an independent tester of the import's fixes.
- **Symptom:** `Ada Smith,A,contact with measles case?` was rejected.
- **Cause:** The [check of labels](survey-labels-imported.md) took a question in any column for one.
- **Fix:** It counts only below a title such as `Q1`.
- **Cost:** Questions below other titles are a record, unless the row also spells the key's title.
- **Test:** `firstRecordWithAQuestionIsImported`.
