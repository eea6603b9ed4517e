# A record with a title in another column ended the import

- **Found by** a tester of the check for [second headers](second-header-imported-as-record.md).
- **Symptoms:** Under `id,fever,cough,rash,main`, the row `c77e,fever,cough,,rash` was refused as a possible header.
- **Cause:** A title outside its own column was allowed only beside an id that differs from the previous one in its digits alone.
- **Fix:** It is also allowed if an earlier record had such a title in that column, and this key and the previous one are hexadecimal, equally long, and have either a letter after a digit
  or at least six characters, as `cfab3810` does.
- **Cost:** A header that meets all these conditions would be stored, such as one whose key is titled `decade10`, below ids of eight characters. Other rows need [`--single-header`](../headers-and-footers.md), because they are ambiguous:
  `bed1,fever,cough,,rash` is both a record with a hexadecimal id and a plausible header.
- **Failed attempt:** Without any condition on letters or length, `secondHeaderWithDigitsOrARenamedKeyEndsTheFile` read a header as a record.
- **Tests:** `RowReaderTest.recordMayHaveATitleInAnotherColumn`, `recordWithAShortRandomIdMayHaveATitleInAnotherColumn`, `secondHeaderWithDigitsOrARenamedKeyEndsTheFile`.
