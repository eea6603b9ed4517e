# Totals and footers became records

- **Found by** two independent testers.
- **Symptoms:** `Total confirmed` and `Source: county lab` were imported.
- **Cause:** Only a list of labels was rejected. Any word after `Total` had been tried, and refused `Total bilirubin`.
- **Fix:** `SummaryRows` sums each column, and rejects a row that repeats the sums, or a last row with one cell of a new form. Such a row stays
  rejected in the file of rejected rows until its error is emptied.
- **Cost:** A record can match a sum by chance. A row of averages, or a total that is no sum and has an unknown label, equals a record and is
  imported. Speed is unmeasured.
- **Test:** `RowReaderTest.totalsAndFootersAreRecognizedByTheirStructure`.
