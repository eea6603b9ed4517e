# `--skip` copied a member of an object in conflict

- **Found by** an independent tester of the clients.
- **Symptoms:** `--skip patient.name` imported the names, and `--rename` did nothing.
- **Cause:** A conflict's objects are written whole.
- **Fix:** The row is rejected.
- **Cost:** Such a row needs a resolution, or `--skip` of the whole object.
- **Test:** `RowReaderTest.optionForMemberOfConflictRejectsTheRow`.
