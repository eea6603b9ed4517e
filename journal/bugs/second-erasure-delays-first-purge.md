# A purge waited for a snapshot that opened between two erasures

- **Found by** a review of [an earlier fix](queued-purge-waits-for-later-snapshots.md).
- **Symptom.** The first erasure stayed `purging` until the snapshot ended, so for up to six hours.
- **Cause.** A snapshot that had seen an erasure never moved to the purged files, and both erasures shared one purge.
- **Fix.** A snapshot that opens while a purge is pending moves despite later erasures. Its new frame holds those records on the heap, hidden as before. The status of such a key stays `purging` until the snapshot ends, although the files are purged earlier.
- **Cost.** The erasures of absent keys now count toward a snapshot's limit of 65,000. `curie_purge_pending_partitions` does not count a key that waits only for such a snapshot.
- **Tests.** `PurgeScenarioTest.purgeWaitsForNoSnapshotThatOpensBetweenTwoErasures`, `SnapshotScenarioTest.snapshotBetweenTwoErasuresHidesBothRecordsAndDelaysOnlyTheSecondPurge`.
