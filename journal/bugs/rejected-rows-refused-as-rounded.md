# A file of rejected rows is refused as rounded

- **Found by** an independent tester of the import's fixes.
- **Symptom:** The original passed, but its corrected rejected rows need `--accept-rounding`.
- **Cause:** They lack the cell of their column that has more decimals.
- **Status:** Open, with a test that is expected to fail. Nothing is written, and the error names the option.
- **Rejected, without code:** Exempting these files, because a spreadsheet can round them like any other. A sound fix must record which numbers had passed.
- **Test:** `rejectedRowsOfAnAcceptedFileAreNotRefused`.
