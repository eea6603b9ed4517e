# An import edited a record that was recreated between its read and its write

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** The edit of an exported record went into a new record with the same key.
- **Cause:** The import checked the record's identity in its read, but its write required only that a record exists.
- **Fix:** The write requires that the record is unchanged, and the import otherwise reads and checks it again.
- **Cost:** More attempts for a busy record. From the tenth on, existence suffices again, so that such a record is not rejected.
- **Test:** `ImportedRowTest.recreationBetweenReadAndWriteRejectsTheRow`.
