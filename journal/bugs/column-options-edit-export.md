# `--type` and `--missing` edited an unedited export

- **Found by** a second independent tester of the clients.
- **Symptoms:** Values were deleted, revived or hidden.
- **Cause:** The converted value was compared with the baseline.
- **Fix:** The unconverted value is compared first.
- **Cost:** None known.
- **Test:** `ImportedRowTest.columnOptionsDoNotEditAnExport`.
