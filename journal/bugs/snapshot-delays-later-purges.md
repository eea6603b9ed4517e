# A snapshot delayed later purges by four times its life

- **Found by** an independent tester of the storage.
- **Symptom:** After a snapshot of 40 s, the next erasure stayed `purging` for 162 s on an idle site.
- **Cause:** The pause after a purge was a multiple of its wall time, which included a second wait for snapshots. That wait also blocked the thread of all requested compactions.
- **Fix:** The engine measures only its work, and waits on other threads. The value files are copied before the first wait, which then covers their readers too.
- **Rejected:** Overwriting the erased entries of a retired file in place, so as to ignore later snapshots. The store cannot tell an erased value from one that such a snapshot still reads.
- **Test:** `ValueFilesTest.waitForASnapshotIsNoRewriteTimeAndDelaysNoCompaction`.
