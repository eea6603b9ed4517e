# The console's Keep discarded a later edit of another object

- **Found by** an independent tester of the clients.
- **Symptoms:** While a conflict of objects was shown, a user edited a member of one. Keeping the other object removed that edit without a message.
- **Cause:** Keep left objects out of its comparison, because they share their edits. They do not share the edit of a member that the kept object has itself.
- **Fix:** It compares every value that it would discard.
- **Cost:** After a shared edit, the user must choose again.
- **Test:** `console.test.js: a choice of an object discards no later edit of another object`.
