# A narrow file lost or gained a record

- **Found by** an independent tester of the import.
- **Symptom:** with `--generate-keys`, a file of one column whose values had a `|` lost its first record. Below a title that was as wide as the table, the header became a record.
- **Cause:** without a known name, the header was the first line of the usual width, whatever it held.
- **Fix:** a header is refused if a single word precedes it and its separator is a guessed `;` or `|`. So is a header of two cells that ends with a number or date, above a line of two words.
- **Failed attempt:** comparing the forms of all lines missed six near variants, as a second tester found.
- **Cost:** those files need `--header-row`.
- **Test:** `AmbiguousLayoutTest.narrowFileWithTwoPossibleHeadersNeedsTheOptions`.
