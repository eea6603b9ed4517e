# Two slow replicas of a partition stopped their site's replication

- **Found by** a run on 5 x 40 machines, and reproduced on one by an independent tester of overload.
- **Symptom:** while two nodes with shared partitions had a thirtieth of their CPU time, the site stayed in one epoch, and half of the partitions had no leader.
- **Cause:** the simulator showed two. A shard counted as slow only relative to the upper median of its peers, and half of those were the other slow shard, so both kept their leaderships and their load. And the healthy leader stepped down whenever both followers were silent for a second.
- **Fix:** a peer's delay above 20 ms excuses a shard only if more than half of the peers have it. A leader waits up to 8 s for a follower that has repeatedly stalled and then answered.
- **Failed attempt:** Raft timeouts of 16 to 20 s alone changed nothing, even at a slowdown of 15.
- **Result:** in the simulator, at a slowdown of 15 the lag stayed below 5 s for a minute. At 30 it reached 19 s and recovered. At 100 the site still stalls.
- **Cost:** after repeated stalls of its followers, a leader that is cut off notices that up to 7 s later. It confirms no read or write meanwhile.
- **Tests:** `SlowMajorityTest`, whose second test is expected to fail; `RaftTest.leaderWaitsLongerForAFollowerThatHasRepeatedlyStalled`.
