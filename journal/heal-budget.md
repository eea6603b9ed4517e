# What a heal costs now, and what remains

## Question

Do [deferred joins](deferred-joins.md) and [merges on reader threads](leaf-merges.md) gain on dedicated cores what they gain in the simulator? They do not: a loaded heal is 18% shorter instead of 66%, and its p99 is no better.
[At full size](#at-full-size), single runs on two sites now end within 120 s with writes stopped, and 300 s at the peak. [Most targets](#targets-and-causes) are missed.

## Measurements

Two sites of three nodes had 24 cores of an idle machine, and the generator 8 more: `curie dev up --sites 2 --shards 2 --tls --heap-mib 4096 --cache-mib 1024`. The builds alternated, three runs each.
The new builds also have this release's other changes up to that point, so no gain belongs to one change. No request failed, and no answer was wrong.

`curie bench --workload heal --records 200000 --changed-keys 70000 --rate 20000 --warmup 20 --duration 8 --split 2`. One run of 32b119a3 exceeded our timeout of 100 s, and left no result.
This new build did not have the [log of former terms](term-history-log.md) yet.

| Under load | 32b119a3 | New |
| --- | --- | --- |
| Converged | 20.8, 20.3 s | 17.8, 17.0, 15.3 s |
| Written back | 27.4, 28.2 s | 22.7, 23.1, 20.0 s |
| Write p99 over the heal, against that before the split | 2.6x, 2.2x | 2.3x, 2.6x, 2.6x |
| In the first 10 s | 1.8x, 1.6x | 2.1x, 1.5x, 1.5x |
| In the worst 10 s | 3.8x, 2.5x | 2.6x, 3.2x, 3.3x |
| Slowest query | 223, 201 ms | 134, 147, 145 ms |
| Lost leaderships | 0, 4 | 0, 4, 0 |

The new build's worst window always held the last rounds and the admission. Neither that spike nor the four lost leaderships were traced.

`curie bench --workload heal --records 250000 --changed-keys 200000 --split 4`, with the log of former terms. Shard time is the CPU time of the shards' threads on both sides,
so it includes the network, Raft and the benchmark's polling, which took 18 to 25 µs in an earlier profile. All CPU includes the JIT compiler.

| Writes stopped | 32b119a3 | New |
| --- | --- | --- |
| Converged | 10.5, 10.2, 11.4 s | 8.0, 6.9, 7.6 s |
| Written back | 16.7, 14.8, 16.2 s | 12.2, 10.9, 11.7 s |
| Shard time per row and replica | 65, 62, 67 µs | 51, 42, 45 µs |
| All CPU per row and replica | 157, 146, 162 µs | 130, 112, 121 µs |
| Disk writes per row and replica | 2.9, 2.7, 3.2 KB | 1.1, 1.2, 1.3 KB |
| p99 of a probing query | 161, 192, 172 ms | 54, 46, 54 ms |
| Lost leaderships | 13, 0, 1 | 0, 0, 0 |
| Bytes on the wire, against the compressed changes | 1.15x | 1.15x |

A production-sized heal, a sparse one with uncached records, a term of 5 million entries and a mass delete were not measured with that build.

## One block per chunk in the change index

A round's keys ascend, so each chunk is now one row of a `KeyRun`, and a source merges the runs that its receiver lacks with the index's other rows. A partition keeps at most 16 runs.
Further rounds, and rounds of one chunk, still take a row per key, which bounds the cursors of a listing.

`HealLatencyBenchmark 1 12 20000 100`, with one index, counted 8.7 store writes per row and replica before these changes and 6.8 after them, both without the log of former terms.
By the code, a row that becomes a conflict now takes about 6.3: the record, its staging row, three for the conflict list and 0.3 for the postings. A profile of 32b119a3 counted 13.5.

## The admission's spike

**In the simulator** it was the change index. An admission indexed the unacknowledged backlog of every actor in one step, although only those of the catch-up get a hole.
Indexing only those lowered the p99 of the admission's 250 ms from 14.4 to 4.9 ms, against a normal 2.7, in `HealLatencyBenchmark 1 12 20000 14000`.

**On real nodes** most of the rest occurs only in a JVM's first heal. Each of three new clusters as above, without TLS, ran this twice:
`--workload heal --records 60000 --changed-keys 45000 --rate 20000 --duration 5 --split 2`. The new build also has [bounded admissions](bounded-admissions.md) and unrelated changes. No run lost a leadership.

| | 32b119a3, first heal | Second | New, first heal | Second |
| --- | --- | --- | --- | --- |
| Converged, s | 9.1, 14.7, 13.6 | 13.1, 12.5, 14.1 | 10.0, 11.4, 11.6 | 7.4, 6.7, 7.3 |
| First round, s | 7.1, 10.8, 9.8 | 9.7, 9.3, 10.5 | 6.7, 7.8, 7.2 | 4.5, 4.7, 4.6 |
| Write p99 before the split, ms | 21, 20, 11 | 22, 10, 10 | 21, 9, 12 | 100, 14, 13 |
| Over the heal | 3,240, 67, 25 | 22, 23, 25 | 27, 32, 87 | 130, 16, 18 |
| In the worst second around the admission | 3,281, 133, 74 | 52, 32, 97 | 55, 50, 140 | 26, 27, 34 |
| Slowest query, ms | 3,453, 403, 97 | 160, 70, 130 | 146, 119, 196 | 255, 58, 63 |

The delays of seconds in one run of 32b119a3, and the p99 of 100 ms before one split, were not traced; the host had other tenants.
A node used about 0.7 cores more in its first heal. We infer that the JIT compiler discards the request paths when they first take a branch for hidden or published versions.
It took 66 of 219 µs per row in a profile of a first heal of 100,000 rows. In production, nearly every heal is a first one.

At the second heal's 205 µs per row and shard, the 560,000 rows of a production shard would take 115 s for the first round alone (an extrapolation).

## Writes stopped, at commit ca09944a

The second command above, alternating, with no failed request or wrong answer. Our timeout ended the final comparison of each run of 32b119a3.

| | 32b119a3 | ca09944a |
| --- | --- | --- |
| Converged, s | 10.5, 9.8, 10.0 | 8.1, 7.8, 7.5 |
| All CPU per row and replica, µs | 145, 138, 156 | 123, 131, 126 |
| Slowest query, ms | 175, 172, 365 | 37, 56, 70 |
| Lost leaderships | 0, 0, 0 | 2 (not traced), 0, 0 |
| Bytes on the wire | 1.15x | 1.15x |

Single runs of ca09944a, without TLS:

- A sparse heal of 45,000 of 600,000 records, with `--cache-mib 32 --evict-page-cache`, converged in 3.6 s, at 207 µs per row. The timeout ended its final comparison.
- Deleting 450,000 of 500,000 records took 8.3 s, with no failure and no catch-up. The disk fell from 9.4 to 4.9 GB in 21 s, and no tombstone remained.
- The term of 5 million entries, and a loaded heal with `-XX:PerMethodTrapLimit=0`, exceeded the run's time limit and left no result.

## At full size

Thirty million keys on 40 nodes of two shards are 1.125 million rows per shard. Each cluster had two sites of three nodes, and each node one shard and two pinned cores, as half of a node of four:
`curie dev up --sites 2 --tls --heap-mib 2048 --cache-mib 1024 --jvm-option=-Xms2g`. Links had 1 Gbit/s; at a shard's share of that, the rows alone would take about 40 s.
Both clusters ran at once on a machine of 32 cores. **Each cell is one run**, and the builds also differ in unrelated changes. No checked answer was wrong. Only the first idle run waited for the final comparison.

`curie bench --workload heal --records 2250000 --changed-keys 1125000 --evict-page-cache`, with the profiler:

| Writes stopped | 147ffba6 | With the changes below |
| --- | --- | --- |
| Converged; written back | 128.5 s; 167 s | 76.5 s; 109 s |
| All CPU per row and replica, with the write-back | 228 µs | 163 µs |
| Of it shard; readers; compactions | 66; 66; 49 µs | 53; 46; 34 µs |
| Disk writes per row and replica | 3.7 KB | 3.0 KB |
| Slowest query | 181 ms | 281 ms |
| Lost leaderships | 8 | 0 |

The first split lasted 4 s after its last change, and the second 45 s, so only the first heal includes compactions of the split's writes. The second run's shard time includes 16 µs of a [flush](tag-spool.md#measurements) that no longer happens.

`--records 1200000 --changed-keys 1125000 --rate 14600 --mix write=385,read=430,postcode_page=77,patient_page=77,count=31`, with the files in memory. That is the peak's rate of applied writes and of reads per shard, and took one of the two cores.

| At the peak | 147ffba6 | With the changes below |
| --- | --- | --- |
| First round of each site | 289 s, 364 s | 145 s, 96 s |
| Converged; written back | Not after 448 s | 179 s; 268 s |
| Failed requests | 6,647 | 0 |
| Write p99 before the split; over the heal; in its worst 10 s | 572 ms in the last 10 s | 6.8 ms; 68 ms; 199 ms |
| Slowest query; lost leaderships | | 676 ms; 0 |

A run in between lost a third of its cores to the host's other tenants, so its times say nothing. But it showed idle cores at a share of over 90%, with each partition staging a chunk every 200 ms.

| Change | Reason | Its own gain |
| --- | --- | --- |
| [Spooled postings](tag-spool.md) | Each leaf was rewritten about six times (estimate). | 9% of the CPU at half the size |
| A catch-up keeps half of the time that requests leave | Requests are always later during a heal, so the share stayed at 10%. | `HealLatencyBenchmark 1 12 20000 24000`: 4.7 s instead of 7.8, p99 42 ms instead of 39 |
| It keeps 30% while under half of the requests take twice the normal delay | 147ffba6 had the previous rule. We infer that a busy shard is rarely idle although its batches could grow. | None in that simulation; not measured alone on real nodes |
| The row window counts a tenth of the time that the receiver holds a chunk | A slow receiver looked like a queue on the link, which left one chunk per round trip. | `HealLatencyBenchmark 1 9 30000 40 100`: the last row is sent after 3.3 s instead of 6.5, and the heal takes 20.5 s instead of 22.7 |
| The full credit window for rows from a share of 20% | An entry only queues its joins now. | 19.5 s instead of 20.5 there; none without the previous change |
| Deltas beyond a gap load no records, and hold up no read | Each loaded a record that no admission needed, and together they made every key count as staged. | Loader threads took 10% of a core instead of 18%, in different runs |
| Chunks of 128 rows; reads and joins at a low priority; the write-back keeps records cached | | Not measured alone |

**The lost leaderships** of idle heals are probably planned transfers. The bulk writes just before each such heal made the coordinator log slow nodes and move their load, which returns within a minute. After a split of 45 s, none was lost.

## A hot term and a mass delete

Commit 63350b93 ran on two sites of one node, which shared four busy cores with the generator. These figures do not compare with those of other releases.

`--workload hot-term --records 5000000 --duration 5 --split 10`, two runs. The term takes writes as fast as cold terms do: 66,000 and 72,000 a second, against 70,000 and 64,000. Both heals took 12 s.
**In the next 5 s, 1,000 pages and counts a second overloaded the shards:** their median was about 200 ms and their p99 2 s, against 2 ms and 0.4 to 0.6 s before the split. A query took 1.8 ms of CPU instead of 0.6.
The cause was [the loop over the term's leaves](heal-latency.md#counts-of-a-large-term), which is fixed. The final comparisons had not ended after 207 and 432 s, so the removal did not run. With 400,000 records, all phases passed, and a comparison took 20 s.

`--workload mass-delete --records 300000 --duration 30`, one run. The 270,000 deletes took 21 s, and none failed. After 30 s more, the disk had fallen from 1.6 to 0.58 GB, and 23,683 tombstones remained.

A repetition at c388cefb with `--duration 60` deleted in 27 s, again without a failure. After 68 s more, the disk had fallen from 1.6 to 0.55 GB, and 18,994 tombstones remained. The final comparison passed. Of 54,000 deletes, none remained after 41 s, so the pruning is slow, not stuck.

The final comparison of the large term is limited by the generator, which holds all records: its heap of 3 GiB was full, and it used a core while the nodes were nearly idle. So the removal of 99% of that term is still not measured.

## A sparse heal

`--workload heal --records 1000000 --record-bytes 848 --changed-keys 75000 --split 5 --evict-page-cache` ran once at c388cefb, on two sites of one node with `--cache-mib 64`, which shared four busy cores with the generator.
It converged in 22 s, and was written back after 27 s. The wire had 1.16 times the compressed changes, the slowest query took 89 ms, and the final comparison passed.

A row took 394 µs, on a node that is source, leader and only replica. The two reads of each record were 23% of that, half of it in the file system. The shard had 21%, the compilers 19% and compactions 13%.

## Targets and causes

We repeated both full-size runs with the profiler, at d0fedd73 with the compilers' fix. The idle one had a split of 15 s and no eviction. **Both were cut short:** the idle run's generator was killed during its final comparison,
probably because the machine ran out of memory, and that stalled the loaded run for about 20 s. The loaded one then reached our timeout. Their times come from samples 12 s apart.

| | Target | Measured | Cause |
| --- | --- | --- | --- |
| All CPU per row and replica | 80 µs | 138 µs; 152 on 5 x 40 nodes | Compactions 34 µs, the shard 36, the leader's read and join 14, the source's read 12, the JIT 9, sorting the spool 6, flushes and checkpoints 9 |
| Shard time per row | 10 µs | 36 µs, of which 20 are background steps | The join 10 µs, the write-back 7, the spool's drain 2; sockets 7 |
| Writes stopped | 50 s | About 65 s on 2 x 3 nodes; 135 s on 5 x 40 nodes of 4 cores | CPU: the profiled threads used 1.6 of a node's 2 cores on average, and during the transfer the shard waited for one a fifth of the time |
| At the peak | 120 s | 179 s; about 215 s with that stall | The shard was 70% to 75% busy, and gave the catch-up a share of about 35%; the node used 85% of its cores in the first run |
| p99 over the heal; in its worst 10 s | 1.5x; 3x | 10x; 29x | [No idle core, the compilers, and the admission](heal-latency.md) |
| Failed requests; lost leaderships; slowest query | 0; 0; 0.5 s | 0; 0; 0.68 s. The repetition lost 4 leaderships at the admission. | Not traced |
| Bytes on the wire | 1.3x | 1.15x, 1.16x | Met on two sites |

On 5 x 9 machines of four cores at the peak, the catch-up got about half a core of each. A node's 2.25 million rows need 310 core-seconds, so that heal would take about ten minutes. Only its first 65 s were observed.

## What remains

- **The p99 under load is ten times normal,** against a target of 1.5. The nodes used 85% of their cores, so a lower share would trade time for latency. The worst windows are those of the drain and the admission.
- **Compactions of `records`** rewrite the base level after every eight checkpoints, and a heal adds one every few seconds. A higher trigger during a catch-up, or no compression in level 0, might save 4% each.
- **The compiler** took 10 µs per row at full size, but 19% of a core just after the admission, against 6% before the split. A small catch-up in memory at a node's start could keep the request paths compiled.
- **The write-back** takes 90 s under load, and a purge waits for it. With the generation in each conflict entry and cache mark, it could be local like the sweep, without staging rows. Logged steps count those rows, and the scrub needs equal row counts on all replicas, so both need new rules first.
  Until it ends, a write or a pruning that changes a list entry reads its staging row on the shard.
- **The slowest replica paces its partitions.** On separate machines, the last tenth of a heal waited for one slow node.
- During a split and a heal, each write costs a second store write in the change index, and the sweep joins small leaves on the shard.
