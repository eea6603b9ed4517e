# Two stray quotes joined the rows between them

- **Found by** an independent tester of the clients.
- **Symptom:** In a file without quoting, a note that began with a quote took in all rows up to `5'10"`. The import exited with 0.
- **Cause:** That is a valid quoted cell with line breaks.
- **Fix:** A row is rejected if each of its lines would have all cells without the quotes. Unless the separator is a tab, they [must also have ids of one form](quoted-address-taken-for-rows.md).
- **Unchanged:** The rows stay joined if one of them has another number of cells.
- **Cost:** A note whose every line has that many separators and such an id is rejected once.
- **Tests:** `MisalignedFileTest.rowsBetweenStrayQuotesAreRejected`, `noteWithALineBreakAndCommasIsOneCell`.
