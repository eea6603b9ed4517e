# The spool for a slow follower filled its leaders' disks

- **Found by** independent testers of overload and of suspected bugs.
- **Symptom:** A follower behind a link of 0.5 MB/s made its healthy leader `disk_full` within a minute, while the status said `healthy`.
- **Cause:** A spool left the shard's budget when its transfer began, the spool of a snapshot was never in it, and no chunk was deleted before the transfer's end.
- **Fix:** `SpoolSpace` counts every spool, and a chunk is deleted once it is read. Beyond the bound the largest spool goes, but the oldest transfer last, so that one of several can finish. Leaders report such followers, which the status shows as `recovering`. No leadership moves for balance during a transfer.
- **Rejected:** Ending a transfer whose spool exceeds the partition's size. The entries may drain faster than the state did, so that rule could end every transfer of a follower that would have finished.
- **Cost:** A refill starts again if its partition receives more writes than the bound before it ends. A site is `degraded` while a node replays a spool.
- **Test:** `LagSpoolsTest.spoolOfASlowTransferStaysWithinTheBound`, `snapshotReplacesASpoolThatIsLarger`.
