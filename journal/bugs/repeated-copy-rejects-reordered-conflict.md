# A repeated `restore-table` rejected a record that it had copied

- **Found by** an independent tester of the operator's tools. It was a regression; no release had it.
- **Symptoms:** A field had a conflict of three types with event times. The second run exited with 1, and called the copy incomplete.
- **Cause:** The source orders the values by their event times, and the copy, which has none, by their types. The import compared the two lists in order.
- **Fix:** Before it refuses a row, an import of format version 5 compares the displayed value, and the others as a set.
- **Cost:** None.
- **Test:** `CopiedRowTest.repeatedCopyOfAConflictWithEventTimesIsUnchanged`.
