# Deletes in key order stopped the pruning of tombstones

- **Found by** an independent tester of replication.
- **Symptom.** With 250 ascending deletes a second in a partition, 44% of their tombstones stayed, and so did all that sorted before them.
- **Cause.** A step that pruned nothing waited for the next poll, so the cursor passed 80 young tombstones a second. The list's end moved faster, and the pass never ended.
- **Fix.** A step continues at once if at least half of its records have changed since the pass began. The older records are finite, so the pass ends, and the extra work is proportional to the writes.
- **Failed attempts.** None. Fixing the pass's last key at its start would not help a table in the middle of the list, and never waiting would scan a split's tombstones without pause.
- **Cost.** Not measured.
- **Test.** `FloorPruningTest.deletesInKeyOrderLeaveOnlyRecentTombstones`.
