# A second export's equal counter edit counts as `unchanged`

- **Found by** a tester of the fix for [two exports in cut-off sites](two-exports-share-a-baseline.md).
- **Symptoms:** Two users export a counter of 5 and change it to 6. If the second import's site has seen the first, it reports `unchanged` with exit code 0, and the counter stays 6.
- **Cause:** The command compared values. A counter with the row's number looks like the result of an earlier import of that row.
- **Failed attempt:** Rejecting an edited counter that has the row's number passed the test, but also rejected a repeated import of one file
  (`ReimportedFileTest.repeatedCounterEditIsUnchanged`). Its error advises editing a new export, which would count that edit twice.
- **Fix:** The partition [evaluates the row with its export's context](../reimporting-exports.md), and looks for the export's id among the counter's increments.
- **Test:** `ReimportedFileTest.equalCounterEditOfASecondExportCountsOrIsRejected`.
