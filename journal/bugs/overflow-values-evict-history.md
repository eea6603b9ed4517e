# Rewrites of a long indexed text evict the history of other indexes

- **Found by** an independent tester of the [fix for overflowing records](moved-overflowing-record.md), which caused it.
- **Symptom:** One record's indexed text of 100 KB is rewritten 120 times during a query of another table, whose 200 records each move once.
  The query reports `indexing`, misses 99 keys and repeats 100. Before that fix it was exact.
- **Cause:** The removed and added `OverflowValues` counted toward the 16 MiB that all indexes of a partition shared, and a segment is deleted as a whole.
- **Failed attempt:** The history stopped keeping such values once they exceeded the later postings by 8 MiB. That fixed this case, but only changes of postings reduce the excess.
  After 1,000 earlier rewrites of a text of 9,000 bytes, a single write thus cost a new ordered query its history.
- **Fix:** Each index has [its own log and retention](../term-history-log.md). A cursor of the index with the long values can still [expire](../expiring-cursors.md).
- **Tests:** `OverflowHistoryTest.cursorOutlivesRewritesOfALongTextInAnotherIndex`. The attempt fails `newCursorKeepsAMovedOverflowingRecordAfterManyRewrites`.
