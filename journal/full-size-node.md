# One node with 30 million records

## Problem

[Value files](value-layout.md), the [row loader](reads-from-disk.md), binary [backups](backups.md) and [index builds](index-builds.md) on other threads were designed for 30 million records a node, but had run with at most 5 million.
[sizing.md](../docs/sizing.md) has the current figures. This entry has what the first runs at full size showed, and what each change gained.

Unless stated otherwise, all figures are single runs on 8 cores of a virtual machine, which also ran the clients. Its other 24 cores and its disk were busy with builds and tests, and the host took up to 0.8 of the 8 cores.
The large table has records of 1,700 bytes, because 30 million of 2 KB did not fit the disk.

## Targets

No run gave the node 8 cores of its own, as the targets assume. The CPU times of the export, backup and restore are from 5 million records on the [busy machine](#thirty-minutes), so they may be too high.

| Target | Measured | Result, and the cause of a miss |
| --- | --- | --- |
| p99 of 10 ms at the peak | 6 to 18 ms; 22 to 90 on the busy machine | Missed. [Pauses](#pauses) of 20 ms took 0.7% of the time, and the busy machine's shards waited for cores. |
| 25 ms with evicted files | 17 ms with skewed keys, 52 with uniform ones | Missed with uniform keys. No cause of its own was isolated. |
| 25 ms at twice the peak, with no failure | 25 to 43 ms; no failure | The p99 is missed. No cause of its own was isolated. |
| Load of 75,000 records/s, with 6 KB each | 55,000; 4.1 KB | The rate is missed. At 102 µs in the node and 22 in the client, it needs 9.3 cores. |
| Verification in 120 s | 55 s | Met |
| Backup at 300 MB/s | 274 | Missed. A record takes 13 µs in the node and 16 in the command, on the same cores. |
| Restore at 300 MB/s | 85 | Missed. A record takes 54 and 22 µs, against a budget of 28. |
| Index build in 5 minutes, within twice the p99 | 149 s; 3 to 4 times | The p99 is missed. The scan's allocation causes a pause every 0.6 s. |
| Export of 150,000 records/s | 145,000 | Missed. A record takes 24 to 28 µs in the node and 23 in the command, on the same cores. |
| Refill at 400 MB/s, within twice the p99 | 210; 3 times | Missed. The receiver takes 33 to 40 µs per record, and three nodes shared the cores. |

## Bulk load

The CPU time per record no longer grows with the table: 98 µs over 6 million, and 103 µs over 30 million. With 0.2.0 it grew from 139 to 240 µs.
Three replicas cost 312 µs over the first million, compilation included.

| Share of a lone node's CPU | At 1 million | At 20 million |
| --- | --- | --- |
| Gateway: decoding, measuring, encoding again | 16% | 15% |
| Decoding the log entry, and evaluating it | 13% | 12% |
| Terms and postings, on the shard and in leaf merges | 12% | 16% |
| Checkpoints, two thirds of it compression | 11% | 4%, in a sample between checkpoints |
| Flushes and compactions | 3% | 10% |
| Log writer | 7% | 6% |
| Collector | 6% | 6% |

**The server's cost was not lowered by more than noise, and the target of 75,000 records/s is missed.** The rate rose only because the load generator stopped disturbing it.

| Idea | Result |
| --- | --- |
| A fixed heap of 3 GiB for the generator | Kept in `bin/bench-size`. ZGC had grown its heap, and spent 55 s in the kernel in a load of 58 s. The rate of 35,000 records/s became 62,000, though with records that were a sixth smaller. |
| 16 bulks in flight instead of 48 | 39,000 records/s, with 1.6 cores idle, and with the growing heap. On one shard, 48 bulks made collections take 60 ms, and 29% of the time. |
| zstd level -3 instead of -1 | Kept. In a loop over stored records: 4.8 µs instead of 6.3, for 1,713 bytes instead of 1,695. Its 2% of a load could not be seen in the total. |
| LZ4 through JNI | 3.6 µs for 1,719 bytes. One more microsecond does not pay for another native library. |
| zstd level 1 | 1,427 bytes, but 13 µs to compress and 4.6 instead of 0.9 to decompress. |
| A loop instead of two copies in `Utf8.checkEncodable` | A wrong guess: the compiler does not remove the loop for Latin-1 strings. 111 ns per 100 characters against 31 to 39. |
| Passing the decoded write from the gateway to the leader | Not built. It spares at most 5% on one of three replicas, and keeps an estimated 150 objects per write alive until the commit, which the collector copies. |
| Keeping the request's bytes instead of encoding again | Not built: 4% of a lone node, and 1.4% of a site. |

A record allocates about 80 KB, mostly in some twenty copies of its text. A large gain needs an evaluator that turns the logged bytes of an edit directly into a delta.

## Serving

With skewed keys, windows of 10 s had a write p99 from 5.5 ms, when the machine was quiet, to 20 ms. The shards were under 40% busy, and read almost no record themselves. What remains is spread:

- A young collection takes 10 to 24 ms, every 1.5 to 3 s. That alone is close to 1% of the time.
- With uniform keys, the loaders take a core, and wait almost as long for one. Two thirds of that is `RocksDB.get`: filters of up to nine files, an index and a block. The value file is an eighth.
- The log made 26,000 to 35,000 device writes a second, some of them other programs', on a disk that was over 90% busy.

| Experiment, uniform keys | p99 of writes; reads, ms |
| --- | --- |
| Defaults | 14 to 28; 10 to 22, in three runs |
| A young generation of 4% instead of 15% | 23; 18. Pauses were still 8 to 20 ms, and five times as frequent. |
| ZGC | 23; 17, while the host took 0.8 cores |

A second load, followed by 18 minutes at the peak, gave the figures of sizing.md. Twice the peak with skewed keys had a write p99 of 24 ms in one run and 41 in the other. The process grew from 1.5 GiB beyond its heap and cache after the first load to 3.2 GiB after the second run. [That is no leak](#native-memory).

The experiments differ by less than the machine's noise, so no option was changed.

### Thirty minutes

A third load, of commit c7358cb6, was followed by 15 minutes at the peak with skewed keys and 15 with uniform keys, in one process. None of the 25.6 million requests failed, and `curie verify` then passed with 31.3 million records.
The shards read 1,600 records themselves. This time the node and its clients had 7 cores, on a machine with a load average of 70 to 120. Two profiles of the heap ran in the first minutes, and a second, small node at idle priority in the last 13.

| Keys | p99 of writes, reads and pages, ms | Median window of 10 s | Best window | Time in pauses |
| --- | --- | --- | --- | --- |
| Skewed | 34, 22, 46 | 25, 15, 32 | 9, 4, 6 | 0.6% |
| Uniform | 66, 54, 90 | 50, 42, 65 | 8, 5, 8 | 0.7% |

That tail is mostly the machine's. By `/proc/PID/task/*/schedstat`, the shards ran for 1.9 cores and waited for 1.6 with skewed keys. In a later sample with uniform keys they ran for 1.4 and waited for 4.1.
The cores were still a fifth idle or more. The kernel had `sched_autogroup_enabled`, under which idle-priority work of another session competes as an equal; that this caused the waits is a guess.

### Pauses

The node's own part of the tail is the young collection: 20 ms every 4 s. The log of its phases showed two costs that small heaps do not have.

- G1 checked the remembered sets of about 1,000 slabs in every pause, on one thread, to free dead ones early. Most pauses freed none.
- The survivors are mostly changes of the 750,000 index leaves, and buffers that live until the checkpoint. Nearly all survive a second pause too, so they were copied and found by their cards twice.

| Median young pause, uniform keys | Before, 15 minutes | With both options, 72 s |
| --- | --- | --- |
| Checking slabs, which `G1EagerReclaimRemSetThreshold=0` removes | 3.5 ms | 0 |
| Copied bytes, which `MaxTenuringThreshold=0` lowers | 34 MB | 20 MB |
| Scanned cards, which both lower | 35,000 | 22,000 |
| Pause without old regions | 19.5 ms | 14.1 ms |

The rows of phases include mixed pauses only in the first column, so they overstate the second option a little. No gain in p99 could be shown on that machine.

Both options are bad for a small heap. Two sites of one node with 400 MiB ran a load, the mix and a heal. They had no full collection in two runs with the old options, 5 with the second option, 4 with both, and 0 and 3 with the first.
So the options apply only from `-Xmx6g` on. With 8 GiB, a load and a restore of 5 million records had neither a full collection nor an evacuation failure.

## Native memory

`jcmd PID System.native_heap_info` separates what malloc has handed out from what it holds. The node had 8,192 MiB each of heap and cache.

| MiB | End of the load | After 15 minutes at the peak | After 28 minutes |
| --- | --- | --- | --- |
| Resident | 17,981 | 19,047 | 19,080 |
| Allocated by malloc | 8,788 | 9,166 | 9,179 |
| Free in malloc's arenas | 1,692 | 1,696 | 1,684 |
| The JVM's own, without the heap | 377 | 410 | 415 |

**Nothing leaks.** The allocated bytes rose once, by 360 MiB in the fourth minute, and then stayed. The resident size grew because the free 1.7 GiB were touched bit by bit: it was 19,229 MiB at the end of the run, and could have reached 19,470.
Most of that was alignment: each of 1,490 cache slabs came from `aligned_alloc` with 2 MiB, which leaves a gap before it, and RocksDB's blocks moved through the gaps.
A shard's slabs are now one allocation. After a load of 5 million records, which fills them, the arenas had 133 MiB free instead of about 1,500. The resident size after a long run at full size was not measured again.

`curie dev` limits malloc to two arenas, and `curie server` does not. The small node of the next section had 64, and a cache of 512 MiB. Its resident size stopped at 264 MiB beyond heap and cache once the block cache was full, and grew by 8 MiB in the last 10 minutes.

## Steady state of the value files

At full size, 32 minutes at the peak grew the value files from 43,400 to 48,000 MiB, with 1.3 million more records. No file reached 40% garbage, and the disk had no room to go on until one did.
So one shard with 150,000 records of 2 KB ran 2,500 edits a second with uniform keys for 25 minutes. That is 25 edits per record, or about 20 hours of the peak at full size.

| Minute | 1 | 3 | 5 | 6 | 7 to 25 |
| --- | --- | --- | --- | --- | --- |
| Value files, MiB | 243 | 294 | 373 | 295 | 305 to 378, with no trend |
| Disk writes in that minute, MiB | | 298 | 347 | 484 | 245 to 423 |

The files peak at about 1.6 times their live bytes, as [designed](value-layout.md#what-remains), and the collector keeps up. The final comparison found no wrong record. The machine ran out of memory once and stalled all processes for 19 s, which failed 13,000 requests.
With uniform keys, the files of a bulk load all reach the threshold at about the same time. The effect of that first collection on the p99 at full size is not measured.

## Scans

| Change | Gain |
| --- | --- |
| Decompression contexts in a `StripedPool`, with a reused read buffer | The shared deque had been 11% of the CPU in `curie verify`, and 5% in a backup. |
| A whole segment passes between a record and its diff without being decoded. The chunks of a restore have 256 KiB instead of 64. | Together: a restore of 3 million records took 61 s instead of 86, beside another load. |
| The sweep of a full sync loads only keys, and a join into an empty record computes no field mask | Together: 72 s instead of 83 for 6 million. The sweep had read every value file again, which was 14% of the node's CPU. |
| A table's indexes share one pass if they start together | Three indexes of 6 million restored records took 15 s. Before, with 3 shards, none of three was ready after about 20 s with 3 million. |
| `ParallelScan` reads 16 segments instead of 8 | An export rose from 120,000 records/s to 145,000. A page is loaded and then rendered, so 8 segments left 1.6 cores idle. The command itself takes 3 of the 8 cores. |
| An export writes a record's fields as they come, instead of sorting them into an object, and joins a page's rows once | The command took 23.4 µs per record instead of 26.0, in one run each over 5 million records. |
| Verification, backups and index builds read on threads of low priority | No gain in p99 could be shown. Kept, because 16 streams of a backup otherwise queue before the reads of queries and leaf merges. |
| Half the share for an index build's reads | Reverted. The p99 stayed at 23 to 33 ms, against 30 to 40, and the build was unfinished after 190 s. That run read its records from the disk, and the first one mostly did not. |

An index build still triples the p99. Its scan allocates three times as much as all requests, so a collection of 15 ms runs every 0.6 s instead of every 3.
Over half of that is `DeltaChain.decode` and `ValueFile.readValue` each creating the record's bytes once. A record that is a view of a reused buffer would avoid both.

A restore cost the node about 52 µs per record before the change to the sweep, and the command 18. It joins each row three times: in the command for the digest, in the gateway to refuse a malformed row, and in the replica.
A later profile of 5 million records, on the busy machine, had 54 µs in the node and 22 in the command, and was flat. The replica's join took 15% of the node, the gateway's check 8%, checkpoints 16%, the log 8%, the sweep with its reads 6%, and the compilers 8%.
300 MB/s of backup files would be 290,000 records/s, or 28 µs on 8 cores for everything. That needs a replica to adopt the backup's compressed values, without the log.

## Refill

Three nodes of 2 shards shared the 8 cores, with 4 million records of 2 KB each. A wiped node received 7 GB in 30 s from nodes with the layout of 0.2.0, and in 33 s when one source had value files.
Under 4,750 operations/s, with value files in both sources, it took 39 s. The receiver spends 33 µs per record: a third on postings, and a quarter on compressing the values again.
So one shard receives about 110 MB/s. Whether a node with 6 shards and its own cores reaches 400 MB/s was not measured.
Three nodes of 6 shards on 7 cores, at a load average of 150, refilled 3 million records in 53 to 64 s from the node's start. That is about 100 MB/s, at 40 µs per record. Under 4,750 operations/s, no request failed, and the write p99 rose from 58 to 157 ms.

## Not built: dropping a table that has records

This was dropped from 0.3.0, because it could not be modelled and simulated in the time that was left. [index-builds.md](index-builds.md#not-built-dropping-a-table-that-has-records) has the requirement. The smallest design found:

1. Each partition of the dropping site writes its applied sequences to an internal record, as `BranchHistory` does. Streams, catch-ups, backups and salvages then carry the drop without a change.
2. Each site's leader sweeps the table by logged steps, as `FloorPruner` does, and removes the entries that those sequences cover. No delta and no tombstone crosses a link.
3. The table stays hidden, and cannot be created again, until the site's sweeps have ended. Only then does the check for surviving records run.

The sweep must commute with concurrent deltas, and it does not if it simply removes entries: a covered floor can supersede a concurrent lower one, which survives only in a site that swept first.
So it needs the rules of a delete for floors, tombstones and discards, a rule for the dots that a rejoin renames, and the removal of the table's history. A mistake loses records, so it needs the model and the simulator first.
