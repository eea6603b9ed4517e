# A sparse heal, and the storage settings

## Problem

On ebdf0299, a healed row cost a replica 138 µs of CPU time against a roofline of 22, and an applied write 82 against 15. The [earlier benchmarks](heal-budget.md) hid that: they changed every record of a small store.
The registry's split changes one key in 13, on shards of 15 million records. Its changes reach nearly every leaf of an index, but only a small part of each, and each compaction rewrites a large table for a few changes.

The roofline of a row is an estimate: two reads per three replicas with the diff, the join and zstd (13.5 µs), the transport (3), a sorted append (2.3) and 5.5 posting changes (3.3).

## Method

`bin/bench-shard` runs a shard's real store without Raft and the network, and reads each thread's CPU time from the kernel. Its buffers are those of a shard with 15 million records, scaled to its own record count.
Unless a table says otherwise, it had 2.6 million records and 200,000 healed rows, on a machine with a load average of two to three times its 32 cores.
There, equal work varied by up to 1.5 times, so the variants of one table ran at the same time on the same five cores. Each cell is one run. The bytes do not depend on the noise.

**The store must be loaded by the build that is measured.** A first prototype opened a store whose posting logs were a quarter full, and so got 33 MB of changes for free. That halved the apparent cost of the drain.

## Results

The first two columns ran at the same time. The third is a later run on a store three times as large, with 600,000 rows. A heal's figures are those of the second one.

| µs; KB written | Target | ebdf0299 | Now | Now, with 7.8 million records |
| --- | --- | --- | --- | --- |
| A row before the admission | 40; 1.2 | 97; 2.2 | 60; 1.0 | 47; 1.2 |
| A row with the sweep and the write-back | | 133 | 91 | 82; 3.3 |
| A row before the admission, with evicted files | | | | 69; 1.3 |
| An applied write | 45 | 75; 1.8 | 44; 0.9 | 51; 0.9 |
| A loaded record | 40 | 83 | 57; 3.2 | 39; 2.4 |

**The row misses its target, and the write and the load meet theirs in one run of two.** The last two columns differ by no more than equal work did on that machine.
A store of 13 million records, which gives a million rows, was not run. With evicted files, the source reads 5 KB per row instead of 22.

Of the 47 µs, the source's and the leader's reads and joins are 23, staging is 17, and the drain is 7.

## Where the time went

| Per row on ebdf0299 | µs | Shard; readers; flush; compaction | Bytes written |
| --- | --- | --- | --- |
| Source and leader, a third of each | 23.5 | | 0 |
| Staging | 22.2 | 8.9; 0; 8.8; 4.3 | 669 |
| Drain of the spooled postings | 45.3 | 5.6; 17.2; 4.9; 16.3 | 1,394 |
| Sweep of the tags, after the admission | 27.3 | 1.7; 11.6; 3.2; 9.2 | 1,030 |
| Write-back | 16.1 | 5.3; 0; 2.6; 8.2 | 318 |

So the cost was postings and compactions. Storing the diff itself takes 5 µs.

## Compaction

RocksDB's own statistics attribute the compactions and flushes to tables. These are their CPU seconds, and in parentheses the megabytes written, for 1.3 million writes:

| Level-0 files for lookups; for seeks | `records` | `posting_blocks` | `streams` | `postings` |
| --- | --- | --- | --- | --- |
| 8; 4, as before | 12.5 (463) | 2.2 (507) | 2.4 (160) | 1.5 (342, uncompressed) |
| **16; 8** | 5.4 (180) | 1.1 (270) | 1.7 (105) | 1.0 (68, with 12 files) |
| 24; 8 | 5.4 (187) | 1.3 (271) | | |
| Universal compaction | 2.6 (104) | 1.8 (402) | 0.5 (35) | 0.8 (195, uncompressed) |

The run is too short to tell 24 files from 16: each had one compaction of `records`.

**We keep leveled compaction, and merge twice as many files.** Universal compaction would save 2 to 3 µs more per write, nearly all in `records`. But that table holds every record under 1 KiB and most history rows in full.
A manual compaction under the universal style rewrites the whole table, whatever its range. So the purge of one erased key would need as much free space as those records take, and so would the reclaiming of a partition's space, which runs only when the disk is full.
For `posting_blocks`, which a purge rewrites anyway, it gained no more than 16 files did.

`posting_blocks` is no longer compressed, because its blocks already omit shared prefixes. A prototype also left `postings` uncompressed: that took the same CPU time, and wrote three times the bytes.
We did not raise the triggers further during a catch-up, as a prototype did. It only moves work behind the admission, and needs state that outlives a crash or an abort.

The block cache is now RocksDB's `HyperClockCache`. It changed no CPU time (28.4 µs per write on the shard, against 28.5). We took it because a lookup in `LRUCache` locks a mutex that a compaction thread at nice 10 may hold; that gain is not measured.
`bytes_per_sync` bounded nothing without `strict_bytes_per_sync`, which is now set.

## One bound for the posting logs

Each index had an equal share of 64 MiB of changes. So 30 empty indexes doubled the store writes of a busy one.
`PostingLogBudget` gives all indexes one limit, which rises until their logs fill the capacity (max-min fairness). Every 16 changes it is computed again, and an index that has become idle gives up what exceeds it.
Flushing only the largest log was rejected: it has no soft limit at which another thread can start the merges.

The capacity is now a sixth of the cache's heap, and at most 256 MiB. That took the leaf merges from 10.1 to 4.4 µs per write, in separate runs.

## No rewrite before the admission

The sweep rewrites every leaf that has tags, so a rewrite during the drain is wasted. Tagged changes now have an allowance as large as the capacity. A log counts them by chunk, so the count survives a restart, and falls as the log is truncated.
A prototype instead subtracted the drained bytes until the sweep ended. It had no bound, and its limit dropped at once at that end.

| Drain, with full logs | µs per row | Of that, readers | Bytes written |
| --- | --- | --- | --- |
| The larger log alone | 27.0 | 12.6 | 1,461 |
| With the allowance, and a spool that starts sooner | 18.8 | 7.2 | 675 |
| And leaves with tags collect twice the changes; sorted changes share prefixes; the spool sorts without objects | 10.1 | 5.3 | 551 |
| Three times the changes | 10.8, with 3.8 of compaction | 2.3 | 319 |

**Wrong guess:** that the allowance would end the rewrites. In the steady state a leaf already holds live changes, so the run took many leaves past half of their block, at which they are merged. The limit for a leaf with tags is now three times that.

Without the spool, with all tagged changes applied directly, the drain vanished, but staging took 19.7 µs on the shard instead of 13.6 with the drain. The spool stays.

## Prefetching values

A chunk's records lie in many value files. Each read waited for the disk, and the kernel read ahead, because the keys of one file ascend: 22 KB for a value of 1.3 KB.
A batch now passes all its pointers to `posix_fadvise(WILLNEED)` before the first read. That covers the source, the leader's plans, and the loads of live requests.
A descriptor with `POSIX_FADV_RANDOM` was not needed, and alone it was slower: 65 to 74 µs per read against 40 to 53.

## Joins

`DiffJoin` joins a record of one fragment in a [slot table](slot-tables.md), and decodes none of its entries. Every join in the CRDT tests compares its bytes with those of the general code. A first join compares only the terms of the fields that it has changed.
A prototype also parsed and wrote the diff's format a second time, without objects. The profile gave that under 1 µs per row, so the format keeps one codec.

## Not built

| Candidate | Reason |
| --- | --- |
| Staging a chunk's plans as sorted runs, without decoding each row | The profile allows 3 to 4 µs per row, in the decoding, the spool and the history, for a new wire format. |
| Omitting keys that were created and deleted during the split | Their tombstone can mark a concurrent create on the receiver, so it must arrive. |

## What gained nothing

These were prototypes on ebdf0299.

| Candidate | Result |
| --- | --- |
| Merging lazily, with the diff as a blind append | Followers already do that. The leader must read, because a key that both sides changed may become a conflict. |
| A sorted run beside RocksDB | 0.1 µs per row, but 12 µs more for each later lookup, and an overlay in every reader |
| Ingesting sorted files that one replica builds | 2.3 µs instead of 5.2. Leaves mix a shard's partitions, so no other replica can use them. |
| Indexed fields apart from the body | At most 6 µs per replica. The source still needs the body, and 45% of the writes get a second row. |
| Blind live writes, with postings that the origin computed | 0.17 reads per write instead of 0.30, and 5% of the time, for a new delta format |
| Followers that apply sorted batches of 20,000 writes | 50 µs against 52 |
