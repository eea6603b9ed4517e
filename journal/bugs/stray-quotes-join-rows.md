# Two stray quotes joined the rows between them

- **Found by** an independent tester of the clients.
- **Symptom:** In a file without quoting, a note that began with a quote took in all rows up to `5'10"`. The import exited with 0.
- **Cause:** That is a valid quoted cell with line breaks.
- **Fix:** A row is rejected if each of its lines would have all cells without the quotes. Two lines must also both have an id, unless the separator is a tab.
- **Unchanged:** The rows stay joined if one of them has another number of cells.
- **Cost:** A note whose every line has that many separators is rejected once.
- **Tests:** `MisalignedFileTest.rowsBetweenStrayQuotesAreRejected`, `noteWithALineBreakAndCommasIsOneCell`.
