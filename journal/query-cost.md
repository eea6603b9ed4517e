# The tail and the CPU time of pages and counts

## Problem

At saturation on 5 x 3 nodes, the p99 of pages and counts was [1.5x that of 0.1.0](speed-against-0.1.0.md). A count cost 83 µs, against [Cassandra's 304](cassandra-comparison.md).

## The tail

A query was meant to require only the epoch before the latest. But the gateway also reads the register every 225 ms, and it required that read's epoch at once.
Until the next epoch, queries then waited for the whole running admission, which a saturated shard merges in slices. Epochs of 100 ms had made that wait long.

Two changes were tried:

1. A query requires the epoch of the last read but one. The price is an `as_of` that is about 0.2 s older. Answers still include whatever is merged.
2. If a replica has applied the current epoch and only its merges are pending, it checks a doubtful hit at once, without a second barrier.

A temporary switch rotated the four combinations every 4 s in one closed loop of the registry mix, with 200,000 records. Each site had a virtual machine and each node a core,
with no delay between sites. Times are the servers' own p99: the mean of the five sites' medians of 15 windows.

| Changes | Barriers that wait for a merge | Pages with a second barrier | Page p99, ms | Count p99, ms |
| --- | --- | --- | --- | --- |
| None | 1.8% | 19% | 65 | 55 |
| 1 | 0.01% | 20% | 58 | 45 |
| 2 | 1.7% | 13% | 70 | 56 |
| **Both** | 0.01% | 11% | 57 | 47 |

Change 2 saves barriers, but does not lower the p99. By arithmetic, change 1 removes about a third of the regression of pages, and half of that of counts. We attribute the pages' remaining excess over counts to
the second barrier, for hits with a staged change while the epoch is unknown or not applied. The rest is unexplained, and 0.1.0 was not run again.

## Counts

Reading the index was 54% of a count's CPU time, mostly for decoding the blocks at the ends of each group.

- `BlockReader` now skips an entry without copying its key. Alone, in one pair of `StorageBenchmark` runs, that took a postcode's count from 17.1 to 12.2 µs and a disease's from 17.8 to 13.6.
  A page went from 13.8 to 11.9, and a patient lookup from 4.3 to 4.9.
- `PrefixCounter` leaves the groups of a decoded block in its leaf, in at most 256 bytes. They stay valid until the block is rewritten, so a later count decodes only the leaf's changes.
  Ranges, date buckets, filters, multi-valued fields and subsets of a shard's partitions still use the cursor.

These runs alternated on three nodes of a busy machine, with 200,000 records and only counts. The later build also has changes to the transport.

| Server CPU per request, µs | Before | After |
| --- | --- | --- |
| The registry's counts | 72, 72, 70 | 35, 34 |
| Of that, reading the index (one profile each) | 39 | 11 |
| All records in 40 groups | 310 | 112 |

A tenth of Cassandra's figure is 30 µs, but that is from another machine. A cache of whole results was not built: under the mix, each write to the index would empty it.

## Pages

Their profile is flat, so nothing else was changed. With pages alone, the index is 22% of 58 µs, socket flushes 12% and the audit log 8%. In the mix on 5 x 3 nodes, all query code is 7% of the CPU time.

## Pages of a long `in` list

Each page of a list of 10,000 ids encoded that list eight times, and ran HMAC over its 150 KB seven times, for the two scopes of its cursor. The operands now keep their encoding, a cursor is unwrapped once,
and `Tokens` weakly keeps the MAC's state after a long scope. A digest of the list in the scope would be simpler, but nodes of 0.3.1 could not check such a cursor during an upgrade.

On three nodes with only the first JIT compiler, 200 pages took 13 to 22 s of CPU, then 6.1 s without the repeated encodings, and 4.0 s with the cached state. The same ids in lists of 50 took 0.5 to 1.3 s.
With both compilers it is 4.5 s against 1.8, compilation included. These are single runs on a busy machine. What remains grows with the list, because each request carries it: parsing, one encoding, and the ranges of the replica.
