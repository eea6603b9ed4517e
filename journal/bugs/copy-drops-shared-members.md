# A copied conflict lost large shared members

- **Found by** an independent tester of the fixes.
- **Symptoms:** After an export and import, keeping a hidden object removed a member of 2.2 MB.
- **Cause:** Beyond 4 MiB a read lists shared members only in the displayed object, where they look like its own.
- **Fix:** Such a body, and its exported row, name the members that were written separately, and a copy writes them so. With abbreviation forced,
  1,159 random records were copied exactly.
- **Cost:** An earlier Java client shows an empty surviving edit for such a record. In 219 of those records the copy was abbreviated differently,
  which can reject the row in a second import.
- **Test:** `RecordCopyTest.copyKeepsLargeSharedMemberOfEveryObject`, `ImportedRowTest.copiedConflictKeepsLargeSharedMemberAndEmptyName`.
