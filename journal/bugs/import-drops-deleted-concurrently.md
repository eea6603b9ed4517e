# An empty record lost `deleted_concurrently` in an import

- **Found by** the import's design notes, and reproduced by an independent tester.
- **Symptoms:** The copy was an ordinary record.
- **Cause:** An update without edits creates one.
- **Fix:** It is written by `keep` with a concurrent put of an empty set.
- **Cost:** None known.
- **Test:** `ImportedRowTest.emptyRecordStaysDeletedConcurrently`.
