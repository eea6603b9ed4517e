# Where the CPU goes, and why the speed targets are missed

## Problem

The last [reference run](reference-runs.md) before this entry cost 178 µs and 36 KB per operation, against targets of 100 and 15. Its p99 at 45,000 operations/s was 20 ms, against 10.
We profiled once more for large, safe gains, and **found none for cached data**. In the profile below, no call site in Java has more than 1% of the samples by itself. On a site of 40 machines, the largest
had 0.7%. The profiles of real clusters did show [one flaw](reads-from-disk.md#a-replica-with-a-backlog), in replicas that lag.

## Method

Two attempts to use a dedicated machine of 32 cores met a contended host. Its virtual CPUs waited half as long as they ran, and the reference set-up served 16,700 operations/s instead of 80,000.
From those runs, only counts and rough shares mean anything. They are marked as *contended*.

The times therefore come from a smaller set-up. Two sites of three nodes and their client shared three cores of a busy machine, with TLS, 900 MiB of heap, 20,000 records and files in memory.
A closed loop of 1,000 requests ran for 170 s of warm-up and 40 s under async-profiler. Writes were 38% of the mix, so that a node applied about as many per read as with five sites.
Each build ran once, one after the other. A stage's time is its share of the samples times the measured total, so differences under about a tenth are noise.

## The stages

| Stage | µs in 0.2.0 | µs at 1d2a07d3 | Reference set-up, contended: percent | KB |
| --- | --- | --- | --- | --- |
| Client codec, gateway and audit | 9.4 | 8.3 | 3.7 | 1.2 |
| Routing and read barriers | 7.4 | 9.8 | 4.8 | 1.7 |
| Rendering and contexts | 7.5 | 4.4 | 2.2 | 3.4 |
| Pages and counts | 7.1 | 7.5 | 3.9 | 3.8 |
| Decoding and evaluating writes | 8.7 | 9.4 | 2.5 | 4.0 |
| Staging, admission and dispatch | 8.1 | 8.5 | 4.7 | 4.9 |
| Reading the record to change | 11.1 | 1.0 | 0.3 | 0.4 |
| Merging and encoding | 11.3 | 6.7 | 2.8 | 1.4 |
| Write buffer and cache update | 5.2 | 4.2 | 1.5 | 2.6 |
| Terms and postings | 13.4 | 9.7 | 3.7 | 4.0 |
| Term history, feed and lists | 26.1 | 4.5 | 1.9 | 1.4 |
| Checkpoints, compaction and reader threads | 15.4 | 14.2 | 4.5 | 4.6 |
| Raft and the log | 14.7 | 16.8 | 11.0 | 0.7 |
| Streams and epochs | 6.6 | 5.4 | 3.7 | 2.2 |
| Peer codec and zstd | 4.8 | 4.7 | 2.7 | 3.1 |
| TLS, sockets and the event loop | 25.7 | 27.8 | 21.8 | 0.8 |
| Garbage collection | 12.9 | 5.8 | 0.6 | |
| Compilers | 20.2 | 23.5 | 19.6 | |
| Unattributed, and metrics | 7.1 | 6.6 | 4.0 | 3.8 |
| **Total** | **222** | **179** | | **44** |

`Stages.java` has no rule for the thread that collects value files, so its 5.9 µs were moved from the last row to the checkpoints in the second column of figures only. The metrics counted 42 KB where the sampler estimated 44.
That exceeds 36 KB partly because checkpoints and scrapes were spread over a fifth of the usual operations.

**The gain since 0.2.0 is in applying:** the term history, the reads of new keys, and the merge. The stages that cost per batch did not shrink. Raft, the log, barriers, routing, TLS, sockets and the loop take 54 µs,
and the compilers 23. With a free apply path, which is 44 µs here, an operation would still cost 135. So the off-heap store alone would not have reached 100.

Atomic batches, the record history and snapshots may cost 2% while unused. Their classes had 0.08% of the samples here, and 0.04% in the reference set-up. That omits the tests of their flags in shared code.

## The stages in 0.4.0

This is one reference run with the profiler, on 32 idle AMD EPYC cores. It has the audit journal on the shard, the AOT cache and the first version of the [pacing](pacing.md), but none of the later changes to storage, queries and replication.
The finished [reference runs](reference-runs.md#release-040) cost 188 µs without the profiler.

| Stage | µs at saturation | At 45,000/s | KB |
| --- | --- | --- | --- |
| Client codec and gateway | 6.8 | 9.0 | 1.0 |
| Audit log | 5.3 | 6.7 | 0.4 |
| Routing and read barriers | 13.5 | 19.0 | 2.0 |
| Rendering and contexts | 9.5 | 11.7 | 3.8 |
| Pages and counts | 11.1 | 13.0 | 3.7 |
| Decoding and evaluating writes | 9.4 | 11.1 | 4.3 |
| Staging, admission and dispatch | 13.5 | 16.7 | 4.5 |
| Reading, merging and storing records | 20.0 | 23.0 | 4.1 |
| Terms and postings | 15.4 | 15.9 | 3.8 |
| Feed and lists | 8.0 | 9.4 | 1.6 |
| Checkpoints, compaction and reader threads | 12.9 | 4.4 | 1.4 |
| Raft and the log | 21.7 | 42.1 | 0.9 |
| Streams, epochs, peer codec and zstd | 7.7 | 12.1 | 4.2 |
| TLS, sockets and the event loop | 31.1 | 62.5 | 0.8 |
| Garbage collection | 1.7 | 1.7 | |
| Compilers | 16.1 | 13.6 | |
| Unattributed, and metrics | 6.4 | 7.1 | 1.4 |
| **Measured total** | **216** | **293** | **38** |

The roofline is [46 µs](roofline.md). Apart from the socket calls, no method of the shard has more than 2% of the samples, and the largest are comparisons of keys, which probably miss the processor's cache.
Applying the three replicas of five sites' writes takes about 80 µs with its checkpoints, and the costs per batch about 60, which longer intervals reduce only at the price of latency.
Reaching 120 µs therefore needs less work per applied write, such as evaluating it only on the leader, and a shorter backlog of the compilers.

At 45,000/s the core is still 84% busy, and a pause of 11 to 13 ms stops each node every 4 s. Either would break a p99 of 10 ms. The largest allocators, with 2% to 4% each, are the write buffer and copies of deltas, frames and responses.

## 256 partitions

The target is 1.25 times the cost with 12 partitions. **It is missed, with 1.50.**

| | 12 partitions | 256 |
| --- | --- | --- |
| µs per operation, small set-up | 179 | 269 |
| Of those, Raft | 8.7 | 34.9 |
| Read barriers | 4.7 | 18.1 |
| Streams | 2.8 | 13.5 |
| Dispatch and lists | 11.6 | 24.2 |
| Reference set-up, contended: µs | 635 | 735 |
| Log entries per operation | 1.06 | 3.2 |
| KB per operation | 42 | 55 |

Messages are shared by a pair of shards, but each partition still logs its own staged deltas and admissions, and each leader computes its own progress report (4.2% of the node).
The contended ratio of 1.16 is too low, because the host inflated the costs that both runs share. A shard of this set-up has all 256 replicas; one in a site of 40 nodes with 3 shards and 1,024 partitions has 26.

## The other patterns

The target is 0.7 of the CPU of 0.2.0. [The last run in the reference set-up](flat-profile.md#other-workloads) missed it in five phases, and was not repeated. Three were run by themselves instead, once for each version.
One site of three nodes and its client shared three cores, with 30,000 records, 25 s of warm-up and 10 s of measurement.

| Phase | Reference set-up | Alone: µs in 0.2.0; now | Cause, from local profiles without the compilers |
| --- | --- | --- | --- |
| Multi-gets | 1.08 | 268; 233 (0.87) | Rendering and signing the ten records is only 9%. Sockets, TLS and the loop are 37%, and routing and the two rounds of barriers 19%. |
| Range pages | 0.90 | 43.7; 43.3 (0.99) | Reading postings is 8%. The rest is the fixed cost of a request, which did not fall. |
| Ordered pages | 0.80 | 94; 81 (0.86) | Reading postings is 22%. Over half of that decodes whole leaves, because a block can only be read forward. |
| Large set | 0.94 | Not run | Merging and evaluating are 47%. Binary searches among the set's fragments are 13% by themselves. |
| Spread edits | 0.83 | Not run | Applying is about 40%, of which the merge is 12%. No other stage exceeds 6%, apart from unattributed samples. |

**The multi-gets' rate had fallen** from 16,800 to 11,700 a second. Alone, the two versions served 3,983 and 3,932, so the server has no such regression. The client took 229 µs for each, as much as all servers together.
In a local run of `patterns`, the servers ran 1.1 iterations per multi-get, against at most 0.3 in the other phases of reads, so they were probably waiting for the client. Why the client was slower in that one run is still not proven;
the preceding bursts had given its checks twice as many writes.

HTTP was not measured again. Its 1.64 times [comes from](flat-profile.md#other-workloads) a system call and a TLS record for each request, and from JSON.

## Options that were not adopted

Young pauses alone [break the p99](traced-tail.md). The survivors had no single owner: growing buffers of logs, the first slabs of write buffers, blocks of the term history and changes of leaves each had a few percent of the live samples.
So we tried a smaller young generation. Each site of one reference cluster had its own options. The host was contended and the cluster overloaded, so the requests' latencies were useless.

| Options | Median pause of one node, ms | Pauses | The site's collector threads, CPU s | Its compilers | Its shards |
| --- | --- | --- | --- | --- | --- |
| The default: at least 460 MiB young | 20.6 | 13 | 1.6 | 19.3 | 105 |
| At most 160 MiB | 13.8 | 35 | 3.0 | 17.5 | 105 |
| 160 MiB, promotion at the first pause | 14.0 | 32 | 2.6 | 21.4 | 105 |
| 80 MiB, promotion at the first pause | 11.3 | 59 | 3.9 | 18.7 | 105 |
| 160 MiB, that promotion, and C2's thresholds times five | 13.3 | 32 | 2.9 | 20.7 | 114 |

`-XX:MaxNewSize=160m` shortened a pause by a third, for about 1% more CPU. Without a measured gain in the p99 it is not the default, but it is the first thing to repeat on a quiet machine.
Higher compilation thresholds saved the compilers nothing, and slowed the shards.

The pool of slot tables now keeps 64 instead of 8, because new tables were about a quarter of the bytes that a large set's edits allocated. Its effect was not measured.

[A large update](bugs/large-update-stalls-shard.md) still delays the writes of its partition. We considered planning it on the leader before it is proposed. But the plan contains the write's dot, which depends on how many writes overtake it.
