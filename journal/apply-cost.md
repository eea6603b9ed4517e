# The cost of applying a write

## Problem

Each of 15 replicas spent 19 µs and allocated 18 KB on a write, 38% of a saturated node's CPU. The goal was 7 µs. **It was missed:** the
changes below saved about 3%. The gains came from [huge pages and the compiler](heap-and-collector.md#g1-again-with-huge-pages).
A [second attempt](caches-and-followers.md) built some of the designs that are set aside below.

## Method

`ReplicaBenchmark` with 200,000 records, 720,000 skewed writes, G1 and huge pages, on an overloaded machine. Variants on separate cores
differed by 10% from noise alone. Two variants **pinned to the same core at the same time** see the same interference, and mostly agree
within 1% to 3% in each phase. Every row below is one such pair. The digests of all reads were equal.

## Where the time goes

| Part of a write | Share of the time | Of the bytes |
| --- | --- | --- |
| Merge: parse, splice, flags. A third is on hot records, which have outgrown one segment. | 37% | 46% |
| Postings: find the leaf, append, sort, rewrite | 20% | 6% |
| Terms of the old and the new record | 9% | 11% |
| Write buffer and cache update | 13% | 17% |
| Cache read | 8% | 17% |
| RocksDB reads, nearly all for new keys | 7% | |

Copying bytes is about 5% of the time, although the record is copied five times. The hottest lines are first accesses: the cache's slot,
its slab, the buffer's slot, the leaf and its two arrays.

## Attempts

| Change | Shard thread, µs: without; with | Kept |
| --- | --- | --- |
| Sample disk reads with `getrusage` instead of a file in `/proc` | Load 35.4; 32.0. Mix 26.3; 26.2 | Yes |
| Encode a posting once, size the stamp array on demand, and build a term of strings without lists | Load 25.8; 25.1. Mix 18.9; 18.6, and 4% fewer bytes | The first two |
| Of those, only the last two | Mix 20.7; 20.5 | |
| Compare short keys a word at a time, instead of with `Arrays.compareUnsigned` | 20.6; 20.5 | No |
| One row and index update for all deltas of a key among 200 | 16.9; 16.5, and 6% fewer bytes | No: hidden versions would need a second path |
| `prefetchw` instead of `prefetchnta` for allocation | 18.1; 18.1 | No |
| `multiGet` for single keys (a loop over one file) | Absent key 0.7; 2.1 | No |
| Reads: find conflicts of registers without a hash map | Render and sign 38.0; 27.7, and 48 KB; 35 KB | Yes |

The reads of this trace are dear because its hot records have many conflicts. A read grouped each of them twice, once for the body and
once for the context's fingerprints, and hashed every value to do so.

## Not built

| Design | Upper bound, from the profile | Why not |
| --- | --- | --- |
| One structure as cache and write buffer, with edits in place | A fifth | Frozen buffers are read by other threads, so an edit in place needs a copy after each snapshot and checkpoint. The cache read stays. |
| A filter of all keys, to skip RocksDB for new ones | 5% | After a restart it needs a scan of all records or a stored copy. RocksDB's own filters are that copy. It was [built later](key-filter.md). |
| Followers take the leader's result | Half of a follower's apply; an ablation at 4f79e36 without any follower apply saved 21% of all CPU | 2 KB instead of 300 bytes would pass through two sockets and two logs, which cost as much as applying, and a follower would wait a round trip longer for each admission. |
| Slabs off the heap | None | G1 neither copies nor scans them. Its marking takes about 50 ms of a background thread. |

## Wrong guesses

- That RocksDB's Java binding is slow for absent keys, because its source can report them with a C++ exception. A loop shows 0.7 µs.
- That the samples in `Arrays.mismatch` were its set-up. Another comparison took as long, so they are probably cache misses.
