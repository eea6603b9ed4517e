# A second crash left conflicts partly written

- **Found by** an independent tester of the clients.
- **Symptoms:** The third run rejected rows that nobody else had written.
- **Cause:** A resumed row's first update was not [logged](resumed-import-restores-conflict.md).
- **Fix:** 0.2.0 logged it. Now a row is [one atomic write](../reimporting-exports.md), and the log is gone.
- **Test:** `UneditedValuesTest.conflictIsWholeAfterAnInterruption`.
