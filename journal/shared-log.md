# One write-ahead log per shard

## Problem

A sync costs 60 to 170 µs of CPU whatever its size, up to 64 KB. With a log per group, that is paid
per group and batch. A shared log pays it once, but then one idle group can pin old segments, and a
crash must be told from corruption without knowing what was acknowledged.

## Options

| Option | Verdict |
| --- | --- |
| A log per group | Not built: syncs grow with the group count. |
| A log per node | Not built: the fewest syncs, but every append crosses threads (28 to 34 µs per hand-off in the preliminary study). |
| A log per shard | Chosen. One hand-off to the writer thread and back per sync, none per entry. |

## Decisions

**The checkpoint is self-contained.** Shared logs usually track the oldest segment that each group
needs, and rewrite stragglers. Here the checkpoint holds every group's hard state and unapplied
entries, so everything before its position is garbage. It also settles a hazard: a replica may apply
an entry that the other two synced before it did, and the checkpoint may reach the disk before the
log. Recovery then simply starts past the log's end. The cost is that after a restart, a member that
lags by more than the replayed log and a 64 KiB suffix needs a snapshot.

**One write in flight.** Batching follows from the sync time, with no timer. An intact frame proves
that its predecessors were synced, so only a missing last frame is a torn tail. A corrupt last frame
looks the same, and is left to the peers (see `damaged-replicas.md`).

**Segments have no header and no order.** Each frame states its position, so recycling needs no
rename and no directory sync. The checksum is salted with the segment's random id. Otherwise a client
could store bytes that look like a later frame, and make all three replicas report corruption.

**Segments are prewritten.** The preliminary study measured a median sync of 200 µs
for prewritten files against 330 µs for growing ones. The size of the prewrite matters too, because
the page cache then uses large folios. Three alternating runs of 3,000 syncs of a 400-byte record, on
ext4 and Linux 7.3, on a guest with a load average of 24:

| Prewrite size | Bytes dirtied per sync (`/proc/self/io`) | Median µs |
| --- | --- | --- |
| 4 KiB | 4,096 to 4,100 | 310, 433, 850 |
| 1 MiB | 1,048,576 to 1,048,580 | 421, 406, 461 |

The expected latency gain did not show under that noise, which suggests that ext4 still writes only
the dirty blocks.

The log has since moved to `O_DIRECT`, which has no folios and saves about 9 of 63 µs of CPU per sync. The writer keeps the last partial
block and writes it again with the next frame, as the page cache did.

## Records of the log

| Tag | Record | Fields |
| --- | --- | --- |
| 0 | Replica update | Group; term, vote, incarnation and recovering flag if changed; first index; entries; commit index |
| 1 | Replica creation | Group; initial state |
| 2 | Replica destruction | Group |
| 3 | Generation start | Generation; position at which the previous one ended; whether data was lost |
| 4 | Peer mark | Node; the highest generation and position seen from it |

The checkpoint is the value of key `g` in the store's metadata table, and has its own version byte.

Every message between shards carries both sides' marks. Idle peers exchange them every 500 ms, and persist them every second.
