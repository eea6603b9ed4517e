# Two nodes with bad log sectors waited for each other

- **Found by** a developer's review, and reproduced on real processes.
- **Symptom:** Two nodes each had one lasting bad sector, in different entries that the third node lacked. Neither started, although each held what the other had lost.
- **Cause:** A waiting shard answered no query, and a running one reported only logs without gaps.
- **Fix:** Both report their runs of consecutive entries. A shard replaces its bad sectors once each lost run lies within a peer's run. Sectors with the same entry on both nodes still wait, because only the disks can return it.
- **Cost:** One more message type. Each attempt reads the store's metadata table.
- **Test:** `PeerCoverageTest.twoLogsCoverEachOthersGapsOnlyIfThoseHoldDifferentEntries`.
