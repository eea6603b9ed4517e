# Merging postings on reader threads

## Problem

In a profile of 32b119a3, a healed row took 53 µs of its shard's thread. The [posting trees](posting-tree.md) took 19 of those, and the sweep of their tags 9 more.
The sweep flushed every buffered change of the shard, however small the catch-up.

## Decision

A leaf's buffered changes already form a run for its key range. So the stored layout stays, and the merge of that run into the leaf's block moves to a reader thread, for a catch-up and for live writes alike.

1. A leaf becomes due when it has many changes, or when its oldest change reaches the oldest eighth of the log.
2. Sixteen due leaves share one snapshot and one multi-get. The reader thread sorts their changes, merges them, resolves ended tags, splits the blocks and counts their postings.
3. The shard installs a result only if the leaf was not rewritten meanwhile. Changes that arrived during the merge are added to the new leaves again, with their log positions.

The result is that of a rewrite at the merge's start, so recovery, snapshots and readers are unchanged. If the reader threads do not keep up, the shard rewrites the leaf itself,
which bounds the log and each leaf. A purge's flush does so too, and thereby discards any merge that still holds an erased term.
The sweep is the same merge, over only the leaves that have ended tags. `PostingTreeTest` and `IndexModelTest` delay the installs across writes, snapshots, crashes and later generations.

## Measurements

One tree of 3.75 million postings on RocksDB, with a log of 21 MiB, as for one of a production shard's three indexes. Two catch-ups each changed every 13th record, with three tagged postings per row.
Cells are µs of thread CPU time, from one run each on a heavily loaded machine.

| | Shard, before | Shard, now | Reader threads, now |
| --- | --- | --- | --- |
| An ordinary addition | 3.5 | 2.2 | 1.2 |
| Staging a row | 11.2, 8.1 | 5.7, 7.4 | 5.4, 2.7 |
| Sweeping it | 5.3, 5.0 | 0.6, 0.5 | 4.7, 4.5 |

The shard's time per row halved. The total CPU time and the store writes, 0.26 per row, did not change.

**Wrong guess:** that the rewrites were nearly all of the cost. Of the shard's remaining time, about 45% is spent in the methods that find and touch the leaf, presumably on cache misses, 15% on sorting a leaf's
recent changes, and 7% on the installs. The leaf has since stored the length of its sorted changes, to save one of those misses; that was not measured by itself.

`PurgeTest` once failed after this change, because a compaction deleted a file that it had just listed. We infer that the release of a merge's snapshot started that compaction. The test now lists the files again.
