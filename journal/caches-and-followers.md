# Larger caches, fewer index updates, and followers that do not merge

## Problem

After the [first attempt](apply-cost.md), a saturated operation still cost 1.04x the CPU of 0.1.0, against a target of 0.45x. A write was to cost a replica 7 µs.
**Both are missed.** The changes below save a replica 11% of a skewed write's CPU. They save a whole node 3% to 7% with skewed keys, and 15% with uniform ones.
Fewer marking cycles save another 3% to 6%. The CPU of a bulk load is unchanged.

## Where a node's CPU went

Percent of the samples of all threads, with native and kernel frames, at saturation and before the changes. The first two mixes had a third of writes.

| Part | 1 x 3 nodes, 500,000 records, 3 GiB of heap | 2 x 3, 250,000, 1.5 GiB | Load of 1 x 3, cold |
| --- | --- | --- | --- |
| Applying, in total | 27.9 | 29.8 | 36.0 |
| Of that: RocksDB reads | 5.0 | 6.4 | 3.5 |
| Terms and postings | 6.1 | 7.1 | 8.7 |
| Merge | 3.7 | 4.4 | 3.9 |
| Decoding and evaluating local writes | 5.2 | 2.9 | 13.2 |
| Rendering reads and their contexts | 5.2 | 3.2 | |
| Flush and compaction | 10.2 | 1.6; no compaction ran | 10.7 |
| Compiler | 1.7 | 15.5 | 14.8 |

Everything below the log is about 40% of a node, so even free storage would not give 0.45x. No method of the mix has much more than 2% by itself.

## Method

Runs one after another differed by 12%, which hid every change. So variants ran at the same time, once each, on shared virtual machines. `ReplicaBenchmark` had
500,000 records, and its variants shared one core. Clusters were two sites of 1 x 3 nodes on 8 cores, with one core, 2 GiB of heap and 682 MiB of `cache_mebibytes` a node.
One site has no conflicts and no admissions, so the first two changes do nothing there. 5 x 3 nodes were not compared on enough cores.

## Changes

| Change | Measurement | Without | With |
| --- | --- | --- | --- |
| Displayed and conflicting terms in one pass, and a linear comparison of postings. A record with a conflict had taken three passes per version. | Shard thread, µs per write | 22.6 | 20.0 |
| One row and index update for all deltas of a key in an admission of 1,000 | The same | 20.6 | 19.5 |
| Three quarters of `cache_mebibytes` beyond 256 hold records instead of RocksDB's blocks, in huge pages | RocksDB reads of writes, percent of a node with 500,000 records | 5.4 | 2.6 |
| Records and blocks of postings share one cache. A fifth of its heap had been reserved for blocks. | Only together with the row above: all RocksDB reads, with 333,000 records | 6.1 | 2.6 |
| `ReadCache` keeps the body and context of often read versions, in 2 MiB. Each read still signs its context. | Rendering, percent of a node that serves only skewed reads; with a third of writes | 23.0; 5.7 | 17.3; 5.3 |
| Latin-1 strings are recognized by a round trip through intrinsics | Checking strings, percent of a load | 4.4 | 2.0 |

The third skewed pair below, and the one with 700,000 records, also had the higher initial marking threshold that gained nothing. The larger cache itself rose from 2.5% to 3.9% of a node: it has more hits, and its slabs are now `ByteBuffer`s of two kinds.

| All those changes, µs of CPU | Without | With |
| --- | --- | --- |
| `ReplicaBenchmark`, skewed: shard thread; all threads | 22.9; 30.1 | 19.5; 26.7 |
| Uniform keys, data at 5x the cache, on separate cores | 16.5; 33.3 | 16.5; 33.0 |
| Cluster, per operation: 333,000 records, skewed, three pairs | 111.5; 142.5; 97.2 | 108.6; 137.0; 90.7 |
| Uniform keys | 135.4 | 114.4 |
| Skewed, 700,000 records: 1.5x the larger cache | 163.3 | 159.3 |
| Only reads, 20,000 records | 34.7 | 33.4 |
| Per loaded record, five pairs | 410; 481; 366; 413; 396 | 411; 477; 355; 428; 371 |

## Marking

The caches keep about half of the heap occupied, which is above the threshold that G1 adapts to. Each new slab of the write buffer then started a marking cycle as soon as the last
had ended: one every 4 to 9 s, with a remark pause of about 20 ms, and most freed nothing. The threshold is now fixed at 70%. Cells are adaptive; fixed, over a load and the mix.

| Heap and records | Cycles per node | Full collections in 3 nodes | µs per operation | p99 of pages at saturation, ms |
| --- | --- | --- | --- | --- |
| 2 GiB, 450,000 | 28; 8 | 0; 0 | 87.9; 85.2 | 30; 28 |
| 1 GiB, 300,000 | 33; 11 | 0; 0 | 158.8; 148.7 | 48; 36 |
| 256 MiB, 400 of 600 KB | 52; 14 | 0; **3** | 9,916; 8,347 | |

The price is the last row's full collections. Another adaptive run of that row had 2.

## Bulk load

A million records went into [three cold machines of 8 cores](figures-0.1.0.md#other-access-patterns) at 21,600 and 22,000/s, and at 23,000/s with three times the bulks in flight. **The target is 65,000/s.**
0.1.0 had reached 32,500/s on other machines. On these, its one run averaged 11,400/s when it was stopped after 55 s, but about 25,000/s in its last 15 s.
The servers used under half of their cores, at 500 µs per record, and the limit was not found. One run logged 34 messages of the [weights](load-balance.md), which took shards for slow.

## Followers that take the leader's result

62befa4e has the storage half, and 49bfb150 removes it. The leader encodes the merged record and its index changes, and a follower installs them without reading
the record. Its reads had the leader's digests. Variants ran on separate cores; the leaders ran before the others.

| µs per write: shard thread + others | Skewed, in the cache | Uniform, 5x the cache |
| --- | --- | --- |
| A replica that merges | 18.6 + 8.6 | 16.5 + 16.5 |
| A leader that also encodes results | 18.4 + 8.4 | 17.3 + 20.4 |
| A follower that takes them | 8.7 + 7.6 | 9.2 + 17.1 |
| Size of the results, per write | 1.9 KB | 2.0 KB |

Two followers save 13 to 22 µs. The transport was not built; by the load's profile, TLS and sockets take about 3.5 µs per KB, so 13 µs for both. That leaves at most 9 µs per
remote write and site, or 3.5% of an operation, and nothing beyond the cache. A follower would also wait a round trip for each admission, and still need the merge after a
leader change and while its indexes differ from the leader's. Merging was kept. Results would win where followers wait for their disks, which was not measured.

## RocksDB's settings

Other threads' µs per write, over 2.4 million skewed writes with 1.5 GiB of heap. None was kept.

| Setting | µs | Disk at the end, MB |
| --- | --- | --- |
| Unchanged, twice | 7.9; 7.8 | 1,213; 1,262 |
| LZ4 with acceleration 4; 12 | 7.7; 7.7 | 1,302; 1,626 |
| Level 0 uncompressed | 7.2 | 1,383 |
| Blocks of 8 KiB | 8.3 | 1,154 |
| 16 files in level 0, and a base level of 2 GiB, which mostly defers a compaction | 7.5 | 1,283 |

In a load on these machines, three quarters of a flush is the kernel clearing new pages of the page cache, so writing more bytes would lose.

## Not built

| Design | Upper bound, percent of a node | Why not |
| --- | --- | --- |
| One structure as cache and write buffer | 2.7, the whole write buffer | It would flush whole records instead of [deltas](delta-chains.md), or keep both anyway. |
| Edits in place | 1.8, the whole encoding of a splice | The old version gives the old terms, and a value that changes its length moves the rest anyway. |
| A filter of all keys, so that a new key skips RocksDB | 2.6; 4.3 in a load | RocksDB's filters already spare the disk. A filter that is stored with the checkpoints cannot forget deleted keys, and rebuilding one scans all records. It was [built later](key-filter.md), with a paced scan. |

## Wrong guesses

- That the compiler removes a loop which looks for surrogates in a Latin-1 string. In a microbenchmark it did, for 14 ns instead of 490. Inlined into the server's decoder it did not, and gained nothing.
- That a higher initial threshold would stop the marking. The adaptive one replaces it after a few cycles of a load: 19 cycles instead of 25, and no gain.
