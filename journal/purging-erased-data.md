# Purging erased data

## Problem

An erasure replaces a record by one entry, but its old bytes stay in many files: data files, the backlog, staged rows, recycled log
segments, the Raft entries saved with each checkpoint, index blocks and their log.

## Options

| Option | Verdict |
| --- | --- |
| A key per record, destroyed on erasure | Not built. Encryption on every read and write, no compression across records, index terms still in clear, and the keys need the same purge. |
| Wait for ordinary compaction | No bound, and nothing to report |
| A purge command in the partition's log | Not needed. Files are local, and so is the knowledge of when they are clean. |
| A local queue of partitions, checkpointed with the state | Chosen. The write path gains one flag test. |

The queue is level-triggered: anything that touches an erased record queues its partition again. That covers a concurrent write which
arrives after the purge, a catch-up row, a snapshot, and a refused write, whose body is in the log all the same.

## Copies that are easy to miss

- **RocksDB's manifest** keeps the first and last key of every file since the manifest began, and an index key contains a term. The Java
  binding cannot start a new manifest, so the purge pads the old one to its size limit. The limit went from 16 MiB to 1 MiB for that.
- **Block bounds.** A bound is a prefix of a block's first posting, and outlives it. With many records under one term it holds the term
  and part of a key. Fixing bounds at every rewrite would cost the write path, so a rewrite only flags them.
- **A former replica** never learns of the erasure, so destroying a replica queues a purge.
- **Snapshots** opened after the erasure still pin the old value until the next checkpoint.

## A wrong guess in the test

The first test searched the files for the marker as written. Index terms store each byte plus one, so it was blind to the indexes. Its
check that the marker is found before the erasure revealed that. The tests now search for both forms, with markers that block compression
cannot shorten.

## Steps of a purge

Each shard purges by itself, for all erasures since its last purge at once. Pending purges survive restarts.

1. It waits until the other sites and replicas have the older deltas and Raft entries. After 15 s it drops them anyway, and
   whoever lacks them gets a [catch-up](../docs/replication.md#catch-up) or a snapshot.
2. It rewrites the index blocks that have pending changes, or whose bound comes from a removed posting.
3. It moves the write-ahead log to new segments, checkpoints, and deletes the old ones, recycled segments included.
4. It waits for the readers of older states: backups, catch-ups, replica moves and `verify`.
5. It compacts the partition's records, backlog and staged rows and **all** of the shard's indexes, rewrites the [value files](value-layout.md) that hold the records, and starts a new RocksDB manifest.

It then pauses for four times the duration of step 5, so frequent erasures keep one compaction thread per shard busy a fifth of the
time at most. That did not bound a small table's purges, each of which prewrites new log segments: one erasure a second wrote 10 MiB/s.
So after a burst of about four, purges start 15 s apart. That alone still wrote 138 MiB for 30 erasures, so within those 15 s a purge also waits until no erasure has come for 1.5 s.
The quiet period alone would not bound erasures that arrive just outside it. A node that gives up a replica purges it too, since it would miss later erasures. That purge waits until no replica has moved
for 5 s, or for 10 minutes.

With 100,000 records of 2 KB on `curie dev up --sites 2` (32 cores, oversubscribed), one `erase --wait` took 4.8 s, of which step 5 took
1.1 s. That step grows with the size of the shard's indexes; larger shards are not measured.
