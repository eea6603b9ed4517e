# A key that a spreadsheet had changed named another record

- **Found by** an independent tester of the clients.
- **Symptoms:** `00456` overwrote the record `456`.
- **Cause:** A baseline that did not match the key counted as another table's.
- **Fix:** The baseline has a digest of the key's form, such as five digits. A digest of the key itself would disclose a removed key column.
- **Cost:** A row that is given a numeric key of another form needs an empty `_base`. Exports of 0.1.0 are not covered.
- **Test:** `EditedCellsTest.convertedKeyIsRejected`.
