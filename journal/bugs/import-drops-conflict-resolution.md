# An import ignored the resolution of a conflict that had grown

- **Found by** an independent tester of the clients.
- **Symptoms:** The file chose one of two exported values, the table had gained a third, and the row counted as `unchanged`.
- **Cause:** A value that the stored conflict already had was taken for an edit that was imported before.
- **Fix:** The row is rejected if some of the stored values are the exported conflict. Otherwise, or beyond 8 values, it counts as `outdated`.
- **Cost:** A `conflicted` row that is imported again counts as `outdated`.
- **Test:** `ImportedRowTest.resolutionOfAConflictThatHasGrownIsRejected`.
