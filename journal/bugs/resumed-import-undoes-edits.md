# A resumed import revived a deleted record and a resolved conflict

- **Found by** the import's design notes, and reproduced by an independent tester.
- **Symptoms:** Both returned after SIGTERM and a repeated command.
- **Cause:** The checkpoint trailed the writes, and a deleted record looks like one that was never written.
- **Fix:** The checkpoint announces rows before they are sent, with a cursor of the change feed. On a resume, an announced row whose record has
  changed and differs is rejected. Rejecting all absent ones instead would reject thousands after each crash. SIGTERM finishes the rows in flight.
- **Cost:** One more sync and feed request per 4,000 lines; unmeasured. After a crash, rows that were written but not recorded count as `unchanged`.
- **Test:** `TransferTest.resumedImportUndoesNoLaterEditAndNeedsItsOwnTable`.
