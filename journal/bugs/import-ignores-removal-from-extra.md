# An import ignored a member that was removed from `_extra`

- **Found by** an independent tester.
- **Symptoms:** In an export with over 1,000 field names, the row counted as `unchanged`, and the field kept its value.
- **Cause:** A field without a column was taken for one whose column the user had removed.
- **Fix:** `_base` has a digest of each field that had no column, and the import clears such a field if the row lacks it.
- **Cost:** Six bytes in `_base` for each such field. Exports of 0.3.0 lack those digests.
- **Test:** `DamagedExportTest.memberThatIsRemovedFromExtraIsCleared`.
