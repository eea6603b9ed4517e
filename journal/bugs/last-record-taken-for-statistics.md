# An import rejected a last record whose id is a word

- **Found by** an independent tester of import and export.
- **Symptoms:** A last row such as `NTC,,40,` was rejected as statistics. 0.3.0 imported it.
- **Cause:** Any word below ids counted as the label of an average in another language.
- **Fix:** Such a row also needs a translated label, or a number that follows from its column: the rounded mean, deviation or count, a fraction below integers, or an extreme beside a label that is no code. A row with such a sign has two readings, and is still rejected.
- **Cost:** A statistic with an unknown label and none of those numbers, such as an integral quartile, is imported as in 0.3.0.
- **Tests:** `AmbiguousLayoutTest.lastRecordWithAWordForItsIdAndOnlyNumbersIsRead` and `rowsOfStatisticsAreRejected`.
