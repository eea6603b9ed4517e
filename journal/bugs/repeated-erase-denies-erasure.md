# A repeated erasure said that nothing was erased

- **Found by** an independent tester of the clients.
- **Symptoms:** With an `admin` token of one table, a second `curie erase` exited with 3.
- **Cause:** The command told an erased key from a mistyped one by an operation that needs all tables, and took the refusal for "not erased".
- **Fix:** It asks `erasure.status`, which whoever may erase can use.
- **Cost:** None known.
- **Test:** `CommandsTest.administratorOfOneTableCanRepeatAnErasure`.
