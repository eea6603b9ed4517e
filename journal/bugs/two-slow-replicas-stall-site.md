# Two slow replicas of a partition stopped their site's replication

- **Found by** a run on 5 x 40 machines, and reproduced on one by an independent tester of overload.
- **Symptom:** while two nodes with shared partitions had a thirtieth of their CPU time, the site stayed in one epoch, and half of the partitions had no leader.
- **Cause:** the simulator showed two. A shard counted as slow only relative to the upper median of its peers, and half of those were the other slow shard, so both kept their leaderships and their load. And the healthy leader stepped down whenever both followers were silent for a second.
- **Fix:** a peer's delay above 20 ms excuses a shard only if more than half of the peers have it. A leader waits up to 8 s for a follower that has repeatedly stalled and then answered.
- **Failed attempt:** Raft timeouts of 16 to 20 s alone changed nothing, even at a slowdown of 15.
- **Second cause:** at a slowdown of 100 the site still stalled. The slow shards got the retries of all reads, and clients kept sending to them as leaders, so a message waited for seconds. Each election then timed out before its vote arrived. A slow shard that won one could not hand it on, because it had not applied its log.
- **Second fix:** reads and the topology avoid a shard of weight 0 that has timed out in the last 10 s, if another replica has a weight. A late vote still wins its election, and the leader then waits longer for that majority. A shard of weight 0 hands on a leadership before it has started it.
- **Failed attempts:** ignoring late confirmations of a channel still let all waiting calls through after one timely answer. Letting slow shards refuse transfers and grant any pre-vote of a healthy one made two of three seeds slower.
- **Result:** in the simulator at a slowdown of 100, four seeds replicate again after 5 to 15 s. A checkpoint then stops both slow shards for about 9 s, and the sampled lag reaches 14 to 19 s before it falls below 2 s. Requests for those partitions still fail.
- **Cost:** after repeated stalls of its followers, a leader that is cut off notices that up to 7 s later. It confirms no read or write meanwhile. A client reaches a stalling leader through another node.
- **Tests:** `SlowMajorityTest`; `RaftTest.leaderWaitsLongerForAFollowerThatHasRepeatedlyStalled` and `lateVoteWinsTheElectionAndExtendsTheLeadersTimeout`.
