# Why applying stays expensive

## Problem

After [slot tables](slot-tables.md), one replica's apply still took about 15 µs, against a target of 6 and a prototype's 2.8. The plan was one off-heap store of cells
as cache and write buffer. **That store is not built, and the target is missed.** The changes below cut the affected stages from 95 to 81 µs per client operation.

## Why no cells

A profile of 5 x 1 nodes on four cores, at 160 µs per operation, divided the 14.8 µs of `RecordStore.apply` like this.

| Part | µs | Would cells remove it? |
| --- | --- | --- |
| Merge | 4.2 | The parsing and encoding, about half |
| Postings | 3.9 | No |
| Write buffer and cache update | 2.8 | Most, but a checkpoint would then encode the rows |
| Terms | 2.3 | The search for fields, about a third |
| Term history and lists | 1.4 | No |

Loading, staging, admitting, planning and evaluating added about 10 µs around it. Locating a record's entries, which a stored slot table would spare, was 0.3% of the node.
So cells could save at most about 5 µs per apply, or 15 of an operation's 200 µs, for a second layout in every reader and copy-on-write for snapshots. That is an estimate.
The prototype is faster mostly because of what it omits: the durable tree, conflict postings, the history, the lists, and other code between two applies.
The time went into all stages instead, with the stored encoding unchanged.

## Changes

- A `Delta` is a view of its bytes. A `SlotTable` is a reused copy of a segment with primitive slots and stamps, and writes itself in one pass. Stamps are numbered by
  first use again, so equal entries of an unsegmented record have equal bytes.
- `ValueCache` remembers its last entry, so an apply hashes its key once instead of four times. Staging tests a batch of keys against the index alone.
- The write buffer appends to a suffix in place. A moved entry leaves its new location behind, so the key order is not searched again.
- A leaf sorts its changes as offsets, and a merge of blocks copies the runs between changes. An unordered page takes its hits straight from a reused copy of the block.
- A get borrows the cached record, renders into a reused buffer, and shares decoded entries and hashes with its context. `ReadCache` is direct-mapped.
- The branch of a recent dot, and the epochs of the first staged deltas, are kept in small arrays. A write no longer reads the branch history.
- The successor of a full log chunk is allocated at its full size. A leader passes over its floors once a second instead of five times, so more of them share a log entry.

## Result

A shortened [reference run](reference-runs.md) on 32 idle cores: 60,000 records, 48 s of warm-up, 7 s a phase, with the profiler. The baseline is the same commit with these changes
reverted. The changed one also had the two failed attempts below. Cells are medians of three alternating runs, which were not fully warm: the compiler took 23 to 38 µs.

| Stage | µs at saturation, before; after | KB at 45,000/s, before; after |
| --- | --- | --- |
| Dispatch, loading and admission | 13.6; 11.2 | 3.2; 2.7 |
| Staging | 2.5; 2.0 | 4.0; 2.1 |
| Evaluation | 7.3; 7.3 | 5.7; 4.6 |
| Cache read | 2.2; 1.2 | 1.6; 0.3 |
| Merge | 12.2; 10.6 | 4.3; 1.5 |
| Write buffer and cache update | 7.4; 5.3 | 2.7; 2.6 |
| Terms | 6.1; 5.8 | 3.1; 3.1 |
| Postings | 8.6; 8.0 | 2.0; 1.4 |
| Feed, history, floors and lists | 7.2; 6.0 | 1.6; 1.3 |
| Rendering | 6.0; 4.6 | 4.6; 3.3 |
| Contexts | 6.5; 5.9 | 3.1; 3.0 |
| Queries | 15.4; 13.5 | 6.3; 4.7 |
| **Whole server, each run** | 230, 238, 320; 229, 230, 188 | 53, 53, 52; 42, 41, 42 |

The total's difference is within the noise. The checkpoint alone took 15 to 36 µs, depending on how much of it fell into the phase. At 45,000/s the CPU was 322 and 317 µs.

`ReplicaBenchmark`, with 100,000 records and 1.2 million skewed writes, ran each variant beside the baseline on a busy machine. Cells are the shard's µs per write in phases 2 and 3.

| Variant | Baseline | Variant | Bytes per write, from 7,600 |
| --- | --- | --- | --- |
| Deltas, slot tables, cache and write buffer; only the variant under a profiler | 11.6, 11.7 | 11.5, 11.8 | 6,300 |
| And the postings | 11.6, 11.0 | 10.3, 9.8 | 6,000 |
| All, including cheaper digests for the benchmark's own reads | 8.5, 10.2 | 7.8, 8.2 | 5,200 |

Release 0.2.0 and this version, with all its other changes, ran once at the same time, each as 1 x 3 nodes on the same four cores. They had 20,000 records and only 15 s
of warm-up, so differences under a fifth mean little. **Only the write bursts meet the target of 0.7.**

| Phase | µs in 0.2.0; now | Phase | µs in 0.2.0; now |
| --- | --- | --- | --- |
| Spread edits | 117; 140 | Multi-gets | 369; 405 |
| Hot record | 104; 91 | Scan, of under 2 s | 63; 88 |
| Small set | 43; 42 | Range pages | 61; 55 |
| Large set | 88; 89 | Ordered pages | 139; 124 |
| Mix | 134; 112 | Grouped counts | 121; 137 |
| Uniform keys | 113; 105 | Index build | 66; 57 |
| Write bursts | 211; 148 | | |

## Failed attempts and wrong guesses

- **Prefetching.** An admission touched the cached records of its next eight keys, and searched the leaves of 32 postings in lockstep, so that their cache misses would overlap.
  `ReplicaBenchmark` took 8.7 and 9.2 µs with both, and 9.6 and 8.3 without. Both are removed; commit 97703d98 has them. They were not tried with millions of records.
- **That objects were the cost,** again. The merge lost two thirds of its allocation, and an eighth of its time. A warm loop applied an edit in 1.2 µs before the change,
  where a node took 4.2. A local write's apply took over twice as long as one within an admission, and one `HashMap.get` on a map of five entries about 0.25 µs.
  So code and data are probably cold between two operations; no hardware counter confirmed that.
- Thread-local buffers broke the rule that protocol code knows no threads. `RecordBuffer` and `ReadCache` own them now, and other callers allocate a table per edit.

## What remains

Each is an estimate for the reference run. [A later round](flat-profile.md#what-was-not-built) lowered some of them.

| Step | µs | Obstacle |
| --- | --- | --- |
| The leader logs the delta, so followers neither decode nor evaluate | 5 | It needs an overlay of uncommitted records; see [evaluate-at-apply](evaluate-at-apply.md). |
| A record whose conflicts multiply its terms more than eightfold gets the overflow posting | Up to 7 | Conflict postings are about 40% of the time to list postings, mostly of a few hot records. It needs a migration, and each query with `include_conflicts` would read those records. |
| Cells | Up to 10 | As above. |
| A token with one fingerprint per register, under one AEAD | 2 | A new token version. Digests are still computed per read version, not incrementally. |
| Terms written straight into posting keys | 2 | A second path beside that of sets and conflicts. |

## Tests

`SlotTableTest` compares the tables with `CrdtRecord.rewrite`. `ValueCacheTest`, `StoreModelTest`, `PostingTreeTest` and `ReadCacheTest` compare the others with models.
