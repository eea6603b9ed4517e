# An edit of a selected member kept its old value

- **Found by** an independent tester of the clients.
- **Symptoms:** `address` was in conflict, and a file from `export --fields address.city` corrected the city. The row counted as `conflicted`, and both cities stayed.
- **Cause:** The selection leaves the object's conflict out of `_base`, so `RowMerge` took it for a change in the table.
- **Fix:** `RowMerge` ignores an unselected conflict above the member, unless it hides another value of that member, or a value that is no object with members.
- **What remains:** In those two cases the old city still stays in a conflict with the new one. The import writes with the context of a whole read,
  so a plain write would also remove a hidden city that the file never showed.
- **Cost:** None.
- **Tests:** `ReimportedFileTest.editOfASelectedMember*`, of which `editOfASelectedMemberReplacesItsValueBesideAHiddenOne` is expected to fail.
