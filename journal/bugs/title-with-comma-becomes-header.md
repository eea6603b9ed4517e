# A title with a comma split a file at its decimal commas

- **Found by** an independent tester of the import's fixes.
- **Symptoms:** with `--generate-keys`, the title of a file with semicolons became its header.
- **Cause:** both separators split equally many rows, and the earlier header won.
- **Fix:** the header with fewer rows of another width wins.
- **Cost:** none known.
- **Test:** `RowReaderTest.commaInTitleAndNameWithTotalAreOrdinaryText`.
