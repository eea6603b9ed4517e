# A record with a title in another column ended the import

- **Found by** a tester of the check for [second headers](bug-second-header-imported-as-record.md).
- **Symptoms:** Under `id,fever,cough,rash,main`, the row `c77e,fever,cough,,rash` was refused as a possible header.
- **Cause:** A title outside its own column was allowed only beside an id that differs from the previous one in its digits alone.
- **Fix:** It is also allowed if an earlier record had such a title in that column, and this key and the previous one are hexadecimal, equally long, and have a letter after a digit.
- **Cost:** A header that meets all these conditions would be stored. Other rows stay refused until the file has a column `_error`, because they are ambiguous:
  `bed1,fever,cough,,rash` is both a record with a hexadecimal id and a plausible header.
- **Open:** A short random id often has no letter after a digit, as in `cfab3810`, and still ends the import; a column `_error` avoids that.
  `RowReaderTest.recordWithAShortRandomIdMayHaveATitleInAnotherColumn` is expected to fail.
- **Failed attempt:** Without the condition on letters that test passed, but `secondHeaderWithDigitsOrARenamedKeyEndsTheFile` read a header as a record.
  A minimum length would not exclude a title such as `decade10`.
- **Tests:** `RowReaderTest.recordMayHaveATitleInAnotherColumn`, `secondHeaderWithDigitsOrARenamedKeyEndsTheFile`.
