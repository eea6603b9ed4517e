# Postings: rows for large terms, one value for small ones

This layout has been replaced; see [posting-tree.md](posting-tree.md).

## Problem

An index must serve a first page and a count for a term of 5 million postings, also just after a mass
removal, and lookups of terms with one to three postings. It is also written far more often than it is
read: a query runs on one replica and a write on 15. The registry mix changes about 5 postings per
client operation, summed over the replicas, and reads 0.1 large pages.

## Rows or blocks

A sketch on the store, with 5 million postings, 1 million uniformly random changes and a checkpoint
every 20,000. CPU includes flushes and compaction. One run each.

| Layout | µs per change | µs per page of 100 |
| --- | --- | --- |
| One row per posting, written without a read | 4.9 | 55 |
| Blocks of 64 postings: seek, modify, rewrite | 21.2 | 8.5 |

Blocks save 46 µs on 0.1 pages and cost 16 µs on 5 changes, so rows win by far. The price is that a
page costs 40 to 57 µs, not the 10 to 20 that was the goal. Skewed changes would coalesce better in
blocks than these uniform ones; that was not measured.

## Small terms inline

Counts need a row per term anyway. Up to 1 KiB, that row holds the postings themselves, so a small
term costs one row instead of two and a lookup needs no iterator. `StorageBenchmark registry`, 1
million records, one run each:

| | Patient lookup, µs | Background µs per write, two phases |
| --- | --- | --- |
| Postings always in their own rows | 16.9 | 57, 57 |
| Inline up to 1 KiB | 7.2 | 47, 44 |

A term never returns to the inline form until it is empty, because collecting its remaining postings
would scan deletions on the write path.

## Counters for every prefix

"Cases of a disease by status" on `(disease, status, onset_date)` would otherwise sum one row per date.
Each prefix length therefore has its own rows, with a count per partition. A record is counted once per
distinct prefix, so an equality count is exact also for sets. A second count per partition says how
many of those records are in other rows too; only then does a sum over rows fall back to a scan. The
count of a 5-million term takes 1 µs at the median.

## Deletions

Three things keep scans away from runs of deletions: native iterator bounds, counts that skip empty
partitions and stop at the last posting, and compaction of files that are dense in deletions.
The trigger is a window (1,536 of 2,048 entries), not a ratio per file, because about half of all
ordinary posting writes are deletions.

`StorageBenchmark hot-term`, removing 99% of 5 million records in scattered order:

| Deletion trigger | First page afterward, mean and p99 µs | Background µs per removal | Disk, from 121 MB |
| --- | --- | --- | --- |
| Off | 49, 95 | 10 | 25 MB |
| On | 52, 132 | 24 | 2 MB |

Wrong guess: that the trigger would be what keeps the first page fast. In this run the page was as fast
without it. It stays for the disk space, which otherwise remains twelve times too large once writes
stop.
