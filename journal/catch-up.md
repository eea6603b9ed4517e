# Catching up after a long split

## Problem

Six hours at peak are about 3 billion writes to 30 million keys. The sites must be identical five minutes after the links
return, so the work has to follow the keys changed and not the writes made. The disk must not grow with the writes either,
and no read may see an effect before its cause while the difference arrives.

## Options

| Option | Outcome |
| --- | --- |
| Replay the log of deltas | Built: it is the stream. Kept for gaps within the backlog. Time, bytes and disk grow with the writes. |
| One coalesced delta interval per key, found by a change index | Built and chosen for longer gaps. |
| Send whole records of the changed keys | Not built. A 300-byte change would send 2 KB. A diff names old entries by a bitmap instead. |
| Compare Merkle trees | Not built. When 7% of the keys differ, nearly every leaf does, and both sides read all their data. |
| Send everything | Built as the full sync, for a site that is older than the change index. |

Coalescing loses the order between keys, so a partial interval is not causally closed. Hence the rest of the design: the source
pins one epoch, the receiver stages all rows invisibly, and one epoch admits them. Applying 30 million rows cannot be atomic, so
they are [prepared](prepared-records.md) as hidden versions, which that epoch makes visible.

## Replay against delta interval

Two sites of three nodes on one virtual machine of 8 AMD EPYC cores, 80 ms, 100,000 keys changed on both sides. Replay is the
same build with the backlog bound raised from 256 KiB to 4 GiB. One run each.

| Link | Writes per key | Method | Heal | Bytes across the split | Disk of all nodes, before and after the split |
| --- | --- | --- | --- | --- | --- |
| 30 Mbit/s | 10 | Replay | 77.2 s | 322.5 MB | 0.8 GB, 4.6 GB |
| 30 Mbit/s | 10 | Delta interval | 16.6 s | 35.4 MB | not recorded, 2.4 GB |
| 3 Mbit/s | 1 | Delta interval | 58.1 s | 34.9 MB | 1.1 GB, 1.1 GB |
| 3 Mbit/s | 100 | Delta interval | 68.2 s | 39.8 MB | 1.1 GB, 4.2 GB |

Replay is bound by the link, so 100 writes per key would take it about ten times as long again; that was not run. The delta
interval takes 1.17 times as long and 1.14 times the bytes for 100 times the writes.

The disk still grew by 155 bytes per write over the six nodes, against 1,900 for replay. The 20 million writes took 497 s, which
is within the lifetime of their idempotency records, and the figure includes files that await compaction. We did not separate
the two, nor run a split long enough to see the size level off.

## Where the time goes

With 2 million keys on 5 x 3 machines at 67 Mbit/s, the transfer takes about 45 s, which is the link's limit. The rest is applying
rows, which cannot start before the admission. A site of 40 nodes with 30 million changed keys has about the same 2.25 million keys per node.

| Nodes | Heal | Change |
| --- | --- | --- |
| 4 cores, 2 shards | 165 s | |
| 4 cores, 2 shards | 153 s | `17593af`, together with other changes to the write path |
| 8 cores, 4 shards | 107 s | |

A row costs about 39 µs of shard time on each replica: 14 to read the record from RocksDB, 14 to store it and update its postings, 6 to
join, and 4 to read the row. Flushes and compactions take nearly as much again on other threads, so 4 cores were 75% busy.

The commit made four changes at once, and their separate gains were not measured:

- Staged rows are stored one per key, not in chunks of 32. Finding a chunk needed a seek, which reads every level-0 file. A check
  of an index hit fell from about 100 µs to 34 µs.
- The source keeps its cursors open between steps, and encodes each diff once.
- A join names the fields that it changed, so that other indexes are skipped.
- Background joins bypass the record cache.

| Not built | Why |
| --- | --- |
| Read the records of a step with one cursor | It would save about 8 µs per row when every key has changed, as in the benchmark, and cost a seek per step when 7% have. |
| Join during the transfer, into a second version of each record | The postings would need both versions too, and a second pass to drop the old ones. |
| Let each replica apply rows at its own pace, outside the log | The change feed and the scrub need all replicas in the same state at a log position. |

## Other splits

A five-way split of 1 million new records, on 4 cores at 1 Gbit/s, healed in 97 s. Each site needed up to four catch-ups in a row. On one
machine, a transfer of 60,000 keys continued with the same pin through a cut of 4 s and the kill of a node in one site, and its
application through a kill in the other; the sites ended equal.

## Wrong guesses

- An early heal sent 2.53 times the compressed changes, and we first suspected the row encoding. On a link that is not congested
  the same encoding sends 1.19 to 1.25 times. See [heal-flow-control.md](heal-flow-control.md) for what a slow link did.
- Statuses are not free on a very slow link. With five sites at 3 Mbit/s the ratio is 1.76, against 1.20 with two sites, and
  45 MB passed between sites that had no rows to exchange.
