# One missing value made an import take a title for the header

- **Found by** an independent tester of the clients.
- **Symptom:** With `--generate-keys`, a title became the header if the numbers below the real header included `NA`, or if the file had three columns. A last row with a variance became a record. Conversely, a first record with only missing values below titles such as `2024` got its file refused.
- **Cause:** The search for a word above numbers took a missing value for a word, and stopped at two columns. The statistics lacked the variance.
- **Fix:** The search ignores missing values, and applies to any width. A column's variance is a sign of statistics.
- **Cost:** Without `--key`, a wide file needs `--header-row` if its first record has only words, and one of them is above numbers. A median under an unknown label is still read as a record, because the import keeps no column in memory.
- **Tests:** `AmbiguousLayoutTest.narrowFileWithTwoPossibleHeadersNeedsTheOptions`, `ordinaryFileIsReadCompletely` and `rowsOfStatisticsAreRejected`.
