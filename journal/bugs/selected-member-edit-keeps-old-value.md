# An edit of a selected member kept its old value

- **Found by** an independent tester of the clients.
- **Symptoms:** `address` was in conflict, and a file from `export --fields address.city` corrected the city. The row counted as `conflicted`, and both cities stayed.
- **Cause:** The selection leaves the object's conflict out of `_base`, so the command took it for a change in the table.
- **First fix:** 0.2.0 ignored an unselected conflict above the member, unless it hid a scalar or another city, which the context of a whole read would have removed too.
- **Fix:** The partition [evaluates the row with its export's context](../reimporting-exports.md), whose scope excludes the hidden values.
- **Tests:** `ReimportedFileTest.editOfASelectedMember*`.
