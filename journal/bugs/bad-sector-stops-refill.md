# One bad sector on the source of a refill stopped the site

- **Found by** an independent tester of the storage.
- **Symptom:** With an unreadable sector, the source waited for peers that needed its vote. With a corrupt one, it took its leadership back, restarted the transfer and halted again, 5 to 7 times in 180 s.
- **Cause:** Only a corrupt block allowed a start on the own files, and the shard did not know that it had one.
- **Fix:** [One rule](../damaged-files.md) for both markers. A damaged shard hands its leaderships to sound voters before it sends anything, has the weight 0, and runs neither purges nor the collection of value files.
- **Cost:** The node exits once more. It still halts if a write, a request sent to it, or a compaction of RocksDB needs the bad block.
- **Test:** `ShardOpenerTest.shardWithAnUnreadableBlockRunsDamagedUntilThePeersCanRefill`, `GroupHostTest.damagedLeaderLeavesARefillToTheSoundReplica`, `DamagedNodeRefillTest.damagedNodeKeepsTheMajorityAndExitsOnceItsPeersCanRefillIt`.
