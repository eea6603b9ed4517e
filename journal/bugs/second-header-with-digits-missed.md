# A second header with digits was imported, and records were taken for headers

- **Found by** a developer, from a tester's suspicion about the code.
- **Symptoms:** After `case_id,first,last`, the header `id2,last,first` became a record, and later names were swapped. So did any header with a renamed key and a title
  such as `2nd_dose`, or without the first one's types. `Ann,fever,cough,` under `name,fever,cough,rash` ended the import with no way out. With generated keys, a row
  whose checkboxes were all selected was skipped as a repeated header.
- **Cause:** Any digit in those positions made a row a record, even inside one of the first header's own titles.
- **Fix:** A row of mostly titles is a record only if its key differs from the previous one just in digits, or if it has a number of its own, each title is in its own column,
  and it looks like checkboxes: it has a blank, is the first row, follows such values, or has a number like the one above it. Otherwise the import stops and names both readings. It also stops if it has skipped a header
  in a file whose records consist only of titles. An empty column `_error` declares all rows to be records.
- **What cannot be decided:** `id2,fever,cough,` is both a possible header and an ordinary row of checkboxes, and is read as the latter. A header with a new key and mostly new titles
  has nothing that tells it from a record.
- **Cost:** Some unusual records need that column. Splitting a row of 22 cells took 11 µs instead of 7, in one run on a busy machine; normalizing every cell took 34.
- **Test:** `RowReaderTest.secondHeaderWithDigitsOrARenamedKeyEndsTheFile`, `recordWithANumberMayRepeatColumnTitles`, `recordThatMayBeAHeaderIsRefusedUntilItIsMarked`.
