# A second header became a record, and later cells went to the wrong fields

- **Found by** an independent tester of the clients.
- **Symptoms:** After `case_id,first_name,last_name`, a concatenated file's `case_id,age,result` or `Case ID,Last Name,First Name` was imported with exit code 0.
- **Cause:** A second header needed the first title and most others, spelled alike.
- **Fix:** Titles are compared as field names, and the key's title suffices: in the key's column, or anywhere in a row without numbers and without a digit in that column.
  The first version skipped all rows with a digit, and a tester broke it with `Address 1`. The second required the key's title, and missed a renamed key.
- **Cost:** A record with that title as such a cell is refused, unless the file has a column `_error` or `_extra`. Rows are split more slowly; unmeasured.
- **Test:** `RowReaderTest.secondHeaderWithOtherColumnsEndsTheFile`.
