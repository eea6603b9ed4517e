# One pass for a catch-up's postings

## Problem

A catch-up's rows arrive in the order of their keys, so their postings hit the leaves at random. A [posting tree](posting-tree.md) holds 21 MiB of changes, and rewrites nearly every leaf each time its log cycles.
The [small heals](heal-budget.md) hid that. With 1.125 million rows in a shard of 2.25 million records, postings took 20 µs per row on the shard and 27 on the reader threads, besides their flushes and compactions.
On the shard, most of it was cache misses in the search for a leaf and in its summary.

## Decision

No reader sees a tagged posting before its publication, so it need not be in the tree until then. `TagSpool` is a distribution sort in front of each tree.

1. The first tagged changes, a quarter of the log, go to the tree. A sample of their keys divides the key space into 64 buckets. Smaller catch-ups never start a spool.
2. Later tagged changes, also those of live writes, are appended to their bucket's chunks in the store. So the changes of one posting keep their order.
3. When all replicas of the shard have joined their round, or none has staged a row for 3 s, another thread sorts one bucket at a time. Each leaf gets its changes as one sorted run, and the ordinary [merge](leaf-merges.md) rewrites it.
4. A leader reports its round only when its shard's spools are empty. A replica that still has spooled changes at the admission drains them first, in the foreground.

Live writes cannot [keep the drain from ending](bugs/live-writes-prevent-admission.md).
A discarded partition's changes are skipped, and its later ones bypass the spool. A term reaches the term directory's log when it reaches the tree. A purge waits for the spool, whose bounds are parts of terms.

| Option | Verdict |
| --- | --- |
| A larger log during a catch-up | Not built. It takes heap in proportion to the heal, and keeps the cache misses. |
| Sorted runs that readers merge after the publication | Not built. Pages, counts and the leaves' summaries would all need a second source. |
| Append a leaf's changes to its stored block | Not built. It would help live writes too, but every reader of a block changes. |
| Bounds from the leaves | Rejected. The postings of conflicts, about 40% of the changes (estimate), all start in one leaf. |
| Drain through `applyChange`, one change at a time | Built first; it remains for the foreground. It took 5.6 µs per row, of which 3.3 re-sorted and rewrote leaves on the shard. |
| Give the runs to the merging thread directly, past the log | Not built. The spool's position would have to advance with each install, which can fail. |

## Measurements

Two sites of one node on four busy cores, 600,000 rows of 600,000 records, one run each, with the drain through `applyChange`. Cells are per row.

| | Before | Spool |
| --- | --- | --- |
| All CPU, µs | 187 | 171 |
| Shard, µs | 55 | 46 |
| Of it postings, with the installs, µs | 15.3 | 8.7 |
| Flushed bytes of `posting_blocks` and `postings` | 503 | 280 |

The gain grows with the index. At [full size](heal-budget.md#at-full-size), the reader threads spent about 14 µs per row on postings instead of 27, with the sort and the sweep. A part of that drain ran on the shard.

**Wrong guess:** that a flush of the indexes is rare enough to drain the spool itself. One runs every five minutes, so it met the full-size heal, sorted on the shard's thread, and took 16 µs per row there.
It now leaves the spool alone; that was not measured again.

## What remains

The drain is serial: a read and a sort, then the runs, with one batch of merges at a time. In the simulator with disks of up to 100 ms, it takes most of a heal of 30,000 rows. The next bucket could be sorted meanwhile.
