# A narrow file lost or gained a record

- **Found by** an independent tester of the import.
- **Symptom:** with `--generate-keys`, a file of one column whose values had a `|` lost its first record. Below a title that was as wide as the table, the header became a record.
- **Cause:** without a known name, the header was the first line of the usual width, whatever it held.
- **Fix:** such a header is refused if it has the form of its records and lines were skipped, or if it has a number and the next line looks like titles.
- **Cost:** those files need `--header-row`.
- **Test:** `AmbiguousLayoutTest.narrowFileWithTwoPossibleHeadersNeedsTheOptions`.
