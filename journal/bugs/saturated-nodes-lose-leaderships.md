# Saturated nodes with hundreds of partitions lost leaderships and held queries

- **Found by** an independent tester of heals. This is what remained after the [first fix](elections-feed-themselves.md).
- **Symptom:** five idle sites of three nodes with 1,024 partitions saturated 9 cores, and lost 19,000 leaderships in their first 3.5 minutes.
  Three sites transferred about 7,000 during a load of 100,000 records, and their heal held a query for 3.8 s.

| Cause | Fix | Test |
| --- | --- | --- |
| Periodic statuses took about a third of an idle shard's time. | They are [paced](heal-repeats-deltas.md). | `StatusPacingTest` |
| The compilers' priority fell after 40 s of compilation by the JVM's figure, which includes waits for a core. A saturated node reached that within half of the CPU time, while it was still cold. | Their CPU time counts. | `BackgroundThreadsTest.warmUpCountsTheCpuTimeOfCompilersThatHaveExited` |
| A delay of six times the peers' for one second moved most of a shard's 341 leaderships. On saturated nodes that happened every few seconds. | The shard must stay slow for a second per 96 replicas. | `WeightControllerTest.shardWithHundredsOfLeadershipsKeepsThemThroughABurstOfDelay` |
| An admission was bounded per partition, so one could hold seconds of a shard's work. | A shard's leaders divide 4,096 deltas per origin, in proportion to their backlogs. | `AdmissionWindowTest.leadersOfALargeShardDivideOneAdmission` |

- **Results**, from single runs on shared cores: the start of five sites lost 17,000 leaderships with the first fix, and 7,000 with the first two. With all four, the three sites
  lost none in their load, which took 55 s instead of 90. Their heal lost 194 instead of 1,258, and its slowest query took 1.7 s.
- **Failed attempt:** equal parts of an admission left a hot partition one epoch at a time, so that it fell behind (`HotKeyTest`). The results above had them.
- **Failed attempts at a bound by time:** scaling the 4,096 deltas by the measured time of a merge still held a simulated query for 2.7 s, probably because the first admission precedes
  any measurement. Admitting one epoch at a time passed `SaturatedHealTest`, but failed `HotKeyTest`.
- **Cost:** a slow shard with 1,024 replicas keeps its load for 11 s instead of 1.
- **Unchanged:** a node that is silent for the election timeout loses its leaderships, because its peers cannot tell it from a failed one.
- **Still open:** an admission is bounded by deltas and holds at least one epoch, so on a starved node it holds queries for seconds.
  `SaturatedHealTest.queriesTakeUnderASecondDuringTheHeal` is expected to fail.
