# Commands refused valid input

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** `query --fields` failed on large records, and `get` on a name of over 50,000 characters. An import refused the `--skip column3` that
  it had advised, and a counter under an empty name.
- **Cause:** A fixed page size, the parser's default limit, options that matched only the header's cells, and the strict parser of paths.
- **Fix:** A page that is too large is requested again with a lower limit, and the other three are accepted.
- **Cost:** A query that is too large for another reason is tried up to six times.
- **Test:** `ApiClientTest`, `RowReaderTest.cellBeyondTheHeaderCanBeSkippedAsAdvised`,
  `ImportedRowTest.copiedConflictKeepsLargeSharedMemberAndEmptyName`.
