# An import overrides a value that was written again

- **Found by** an independent tester of the clients.
- **Symptoms:** A file removes `fever`, which a user has removed and added again since the export; the import removes the later addition. An imported
  edit of a counter from 10 to 11 counts twice if a decrement precedes the row's second import.
- **Cause:** The command compared values, and wrote with a fresh context. `_base` did not identify writes, and a site gives an increment another id if it has seen its own.
- **Fix:** The partition [evaluates the row with its export's context](../reimporting-exports.md).
- **Tests:** `ReimportedFileTest.removalKeepsAnElementThatWasAddedAgain` and `counterEditCountsOnceAroundADecrement`.
