# An import edited a record that was recreated between its read and its write

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** The edit of an exported record went into a new record with the same key.
- **Cause:** The import checked the record's identity in its read, but its write required only that a record exists.
- **Fix:** 0.2.0 required an unchanged record for ten attempts. Now the [write itself](../reimporting-exports.md) checks that its context observed the record's creation.
- **Test:** `ImportedRowTest.recreationBetweenReadAndWriteRejectsTheRow`.
