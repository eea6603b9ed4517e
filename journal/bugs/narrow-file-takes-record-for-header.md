# An import of a narrow file took a record or a title for its header

- **Found by** an independent tester of the clients.
- **Symptoms:** With `--generate-keys`, one column of `38,5` lost its first record, and a title such as `Region,North` made the real header a record. The command exited with 0.
- **Cause:** An earlier fix had replaced two checks of `HeaderSearch` instead of adding to them. Nothing checked a title that fills one or two columns.
- **Fix:** A header below a skipped line is refused if it has a record's form, and either a number or a separator of lists. One of up to two columns is refused if the next row is all words, and follows a blank line or has a word above numbers. A first line `sep=` declares the separator.
- **Cost:** A narrow file whose first record has an unusual word in a column of numbers needs `--header-row 1` or `--key`. A title directly above a header and records that are all words cannot be recognized.
- **Tests:** `AmbiguousLayoutTest.narrowFileWithTwoPossibleHeadersNeedsTheOptions`, `singleColumnWithCommasNeedsTheOptions` and `ordinaryFileIsReadCompletely`.
