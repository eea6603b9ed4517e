# A repeated revert reported an expiry after a table's recreation

- **Found by:** an independent tester of the core.
- **Symptom:** A job was reverted in a cut-off site while another site created the table again. After the heal, the repetition failed with "has expired".
- **Cause:** The revert's entry names the oldest write that it has read. That write now belonged to the dropped table, and so not to the job, which the planner took for an expiry.
- **Fix:** If that entry is still stored, and the earlier revert has undone all writes of the job, the result is empty.
- **Cost:** None.
- **Tests:** `HistoryLifetimeTest.repeatedRevertReportsNoExpiryOfAWriteToTheDroppedTable`.
