# With 1,024 partitions, elections caused more elections

- **Found by** an independent tester of heals: one heal on a saturated machine lost 19,186 leaderships.
- **Symptom:** five sites of three nodes on 7 cores lost 144,000 leaderships in their first 4 minutes, with no fault.
- **Causes**, from profiles and a build that logged each change of leader:
  - A shard that was silent for 1.25 s got weight 0, with no limit on their number. Once all weights were reduced, every leadership moved at once to the
    highest, which stalled in turn. Such transfers were 39,000 of 54,000 changes in one run.
  - A stall of 400 ms moved a third of all partitions to nodes that were just as busy.
  - A late tick counted once, so a leader with iterations of 220 ms sent heartbeats only every 440 ms.
  - A new leader searched for the keys of its branch histories, and a new coordinator compared each report with all others. Both are quadratic in the partition count,
    and each took 10% of a shard's time.
- **Fix:** a majority of the shards returns to full weight at once, and a shard sheds 32 leaderships per announcement. `FailureDetector` backs off for a peer that
  stalls repeatedly. A late tick sends heartbeats. The keys of all partitions come from one search, and reports are compared once per message.
- **Failed attempt:** the heartbeats and the two quadratic costs alone left 54,000 changes in 3 minutes.
- **Result:** [heals](../figures-before-0.3.0.md#with-1024-partitions) lost 0 to 1,333 leaderships. Before near misses counted as stalls, a load of 300,000 records that the
  cores could not carry still lost 97,000 in 8 minutes, 45,000 of them by timeouts. It was stopped, and not repeated.
- **Cost:** after its second stall within 15 s, a shard that fails silently is replaced after 0.8 to 1.6 s instead of 0.4. A cold node may skip its ramp while another is down.
- **Tests:** `ElectionStormTest`, `WeightControllerTest.majorityReturnsToFullWeightAfterAllShardsWereSilent`. None measures the two quadratic costs.
- **Follow-up:** [four more causes](saturated-nodes-lose-leaderships.md).
