# An import overrides a value that was written again

- **Found by** an independent tester of the clients.
- **Symptoms:** A file removes `fever`, which a user has removed and added again since the export; the import removes the later addition. An imported
  edit of a counter from 10 to 11 counts twice if a decrement precedes the row's second import.
- **Cause:** `RowMerge` compares values, and writes with a fresh context. `_base` does not identify writes, and a site gives an increment another id if it has seen its own.
- **Fix:** None was tried, for lack of time. It needs the identity of each field's and element's writes in `_base` and in the import's read.
- **Tests:** `ReimportedFileTest.removalKeepsAnElementThatWasAddedAgain` and `counterEditCountsOnceAroundADecrement`, expected to fail.
