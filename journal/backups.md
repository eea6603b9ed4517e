# Backups as catch-ups

## Problem

Absence means deletion, so a site must never serve old data under a newer vector. A backup also has to be consistent across
partitions that live on different nodes, without stopping writes.

## Options

| Option | Verdict |
| --- | --- |
| RocksDB checkpoints of every shard | Not built. Three copies of everything, no common instant, tied to the node count, and restoring them is exactly the whole-site rollback that the epoch exchange has to detect. |
| Export through scans | Not built. Scans are not snapshots, and new dots would bring deleted records back in every site. |
| A catch-up whose receiver is a directory, and a restore as a catch-up whose source is one | Chosen. Pins give the instant, and the join gives the semantics. The coordinator treats the client as site 16. |

The client drives both directions by repeating one level-triggered operation, which also renews its lease. So a new coordinator needs
only the last epoch, and no node needs access to the backup's storage.

## Incremental backups

The change index would name the changed keys, but it is dropped as soon as all sites have caught up. Keeping it for a backup would put
a write to the change index on every update, in a cluster that otherwise has none. An incremental backup therefore first listed every key,
with only the ids of unchanged entries. That saved space and transfer, not reads.

The change feed already names the changed keys, in bounded space. So a manifest now stores each partition's feed position and branch id, and the next backup reads only the keys after it, into a sparse file.
The random branch id refuses a position from another site or from before a rollback. The old form remains for those cases, and for a rejoin, which needs the pruning of floors that the feed omits.
A sparse file's digest covers only its rows, so nothing at run time would notice a change that the feed missed. The simulator's `IncrementalBackupCheck` compares two whole backups with the feed instead.
At the registry's peak, a day has about 30 changes per record, so a daily backup reads everything; the feed pays for intervals of a few hours.

## Throughput

Pages of 64 KiB travelled as Base64 in JSON, all through one node: 28 MB/s at 25 million records. They are now binary and 512 KiB, and each partition uses another gateway.
They stay on HTTP, so that proxies keep working. [sizing.md](../docs/sizing.md) has the figures; the changes were not timed separately.

Letting the nodes write the files was rejected, because each would need the backup's storage. Instead further processes claim partitions by file locks, which a crash releases.
A restore needed no such protocol: it is level-triggered, so several processes can each send some partitions.

Each page carries the digest of its whole records. Checksums alone would accept a chain whose files are intact but do not fit together.

## Rejoining a damaged site

The plan was to rename the dots written after the fork and join them. That needs each partition's sequence at the fork. After a rollback
nobody knows it: the site cannot tell its restart from any other. A wrong guess either drops acknowledged writes or counts increments
twice, in every site. The first salvage therefore went to a separate table, for a person to apply.
[ending-incarnations.md](ending-incarnations.md) describes how the fork is found, and the merge that replaced that table.

The test of the rejoin found the salvaged table empty. A write made after the rollback had reached the other sites: it was stamped with
an epoch that they had already admitted, and the coordinator's detection does not stop the partitions' streams. A receiver now refuses a
delta in an epoch that is already sealed.

The first rule for the end of a rebuilt site's first sync was that it had admitted any remote epoch. The same test then failed now and then
with every record salvaged: the site had admitted another site's oldest epochs, which are empty, and the comparison ran too early. Now it
takes a catch-up, or a remote epoch that has already seen the new incarnation.

## Retirement

The design had all live sites agree on a dead incarnation's final epoch. Releasing the backlog needs no agreement, because whatever is
pruned raises the horizon, and a site below the horizon gets a full sync. So retirement is a local flag that clears itself. The price is
that it cannot prune counter floors, which is only safe if the incarnation never returns.

## Abandoned files and oversized records

A terminated command left record files that no command listed. Deleting every directory without a manifest was rejected: it would also delete a
backup that is being copied in, or that lost only its manifest. The writer now locks a marker file, and only an unlocked marker allows deletion.

`restore-table` writes through the ordinary API, which refused a record that a merge had grown past 4 MiB. Exempting all concurrent writes from the
limit would let any `write` token grow a record without bound, so the exemption is a flag that needs role `admin`. One update is still limited, and
the command halves an update, or a set, until it fits. One object of a conflict cannot be split, so such an update may be as large as a request, 16 MiB.

## Measurements of 0.1.0

100,000 synthetic records of 2 KB with one index, on `curie dev up --sites 2`, with no client load. The 32-core machine was
oversubscribed. Times are of the whole command, JVM start included.

| Command | Time | Size |
| --- | --- | --- |
| `create --full`, three runs | 5.6 to 6.4 s | 57 MiB |
| `create` after one update | 4.2 s | 552 KiB |
| `verify` of that chain | 3.0 s | |
| `restore` into an empty, cut-off site | 11.8 s | |
| `create --full`, and `restore`, with the coordinator's node killed meanwhile | 6.6 s, and 15.1 s | |

All rows passed through one command, 16 partitions at a time.
