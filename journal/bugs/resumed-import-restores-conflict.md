# A resumed import restored a resolved conflict

- **Found by** an independent tester of the clients.
- **Symptoms:** After a crash, a conflict that a user had resolved to a hidden value returned.
- **Cause:** Each value needs its own update, so a partly written conflict has the same values as a resolved one. An earlier fix rejected both, and so
  left 1,500 records half written.
- **Fix:** Before each further update, the checkpoint stores the record's state tag and a hash of its expected next content. A resumed import
  completes only a record in one of those two states, or one that never showed a conflict.
- **Cost:** One read and one checkpoint per batch and further value; unmeasured. A partly written row whose record was edited is rejected.
  `restore-table` has no such log, so finish it before you edit its table.
- **Test:** `TransferTest.resumedImportKeepsChoiceOfHiddenValue`.
- **Since 0.3.0:** A row is [one atomic write](../reimporting-exports.md), so the checkpoint needs no such entries.
