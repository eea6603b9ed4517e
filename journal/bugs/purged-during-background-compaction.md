# `purged` while a data file held the record

- **Found by** an independent tester of security.
- **Symptom.** After an erasure during a backup, one file of each replica still held the value.
- **Cause.** A running compaction kept the value for the backup's snapshot. RocksDB's `kForceOptimized` skips files that are written after the manual compaction
  starts.
- **Fix.** A purge uses `kForce`.
- **Cost.** A purge may rewrite the last level twice. Not measured.
- **Test.** `PurgeTest.purgeRewritesTheOutputOfRunningCompaction`.
