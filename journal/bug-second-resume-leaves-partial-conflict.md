# A second crash left conflicts partly written

- **Found by** an independent tester of the clients.
- **Symptoms:** The third run rejected rows that nobody else had written.
- **Cause:** A resumed row's first update was not [logged](bug-resumed-import-restores-conflict.md).
- **Fix:** It is.
- **Cost:** One more read and checkpoint for such a batch.
- **Test:** `UneditedValuesTest.conflictIsCompletedAfterTwoInterruptions`.
