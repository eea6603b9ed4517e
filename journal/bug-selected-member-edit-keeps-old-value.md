# An edit of a selected member keeps its old value

- **Found by** an independent tester of the clients.
- **Symptoms:** `address` is in conflict, and a file from `export --fields address.city` corrects the city. The row counts as `conflicted`, and both cities stay.
- **Cause:** The selection leaves the object's conflict out of `_base`, so `RowMerge` takes it for a change in the table.
- **Fix:** None was tried, for lack of time.
- **Test:** `ReimportedFileTest.editOfASelectedMemberReplacesItsValueInAConflict`, expected to fail.
