# Memory that had no bound, and very large updates

A read of the code for everything that a shard keeps in memory found four holders outside any budget.
None had caused a failure yet. The first two fixes have unit tests, but no measurement under load.

## Buffers that snapshots retain

A store snapshot keeps the frozen write buffers of its moment. Eight Raft transfers and one pin per
remote site can start in different checkpoint intervals, and each buffer is a tenth of the heap.

| Option | Verdict |
| --- | --- |
| Write one RocksDB batch per snapshot boundary, and move each snapshot onto RocksDB | Rejected: a manual compaction or the recovery from a full disk flushes between two batches, and a crash would then return to a state that is no checkpoint |
| Drop snapshots above a budget | Rejected: under steady writes a catch-up might never finish |
| Deduct retained buffers from the write buffers' budget | Chosen: checkpoints become more frequent during a transfer, and nothing fails |

The budget keeps an eighth of its size, so that applying never stops. Each snapshot beyond the budget
can therefore still add up to 4% of the heap. Pins and Raft snapshots now [release their buffers](bugs/pins-and-refills-retain-write-buffers.md) after the next checkpoint.

## Chunks of a sequence log

A chunk that a reader loaded stayed until the next checkpoint, and an idle shard takes none. A change
feed consumer with an old cursor loaded 16 MiB per partition. Now one loaded chunk stays per log, and 128 per shard.

## Unread responses

Each connection was bounded, but not their sum, and peer connections need the same direct memory.
Refusing all reads above a shard-wide budget would let slow clients harm the others. So small
responses always pass, stalled connections are closed, and one connection is charged half of the budget
at most, so that a slow link can still carry a response of any size.

## Replies that a read collects

Admission control guessed 2 KB per record. With records of 1 MiB, each admitted multi-get or page could collect 64 MiB, one
step of a scan could load 32 records of 4 MiB, and a replica rendered any number of replies in one iteration.
`LargeRequestsTest` sends 48 such reads at once to a node with 256 MiB of heap.

| Option | Verdict |
| --- | --- |
| Reserve the worst case at admission | Rejected: a page of 100 records may have 400 MiB, so a shard would run one page at a time |
| Charge replies as they arrive, and refuse whatever does not fit | Rejected: a change feed gets at least one record from each shard, so in a large site it could fail forever |
| The same, with one read at a time exempt | Chosen |

The exempt read holds one response and one round: half a response, plus one record or one set of groups per shard. So the
bound still grows with the site, by 4 MiB per shard if all records have the largest size.

The limit of a response now follows the heap, because encoding 64 MiB takes three times that. Scans load 1 MiB per step, a
replica sends 16 MiB of large replies per iteration, and the queue between two shards of a node is bounded by bytes.

## Unapplied writes

Each partition could hold 32 MiB of unapplied entries, and a shard has dozens of partitions. The check also ran before the
write's round trip for the epoch, so concurrent writes all passed it. It now runs at the proposal, against the shard's sum.
Each partition may always hold 64 KiB, so that one without a majority does not stop small writes to the others.

## Records of 4 MB on a small heap

The budgets above passed their tests with records of 1 MiB. A harsher run did not: three nodes and a client on two cores, 256 MiB of
heap each, and 100 or 150 concurrent requests for records of 4 MB. Heap dumps named the holders.

| Change, cumulative | Result |
| --- | --- |
| None | Two nodes ran out of memory in each of two runs. No scan succeeded, and the coordinator changed repeatedly. |
| A round of reads yields after 4 MiB; a snapshot's window is bounded by bytes | 8 to 74 of each kind of read succeed. One node ran out of memory under writes; with 512 MiB none did. One run each. |
| A sequence log keeps no saved entry larger than a chunk, which had cost 4 MB per partition and origin | One node in each of two runs |
| Unapplied entries get a third of the request budget, because the log's frame copies them and grows by doubling | None in three runs |

Those runs used G1. With ZGC, one run each, no node ran out of memory with 256 or 512 MiB. But with 256 MiB almost every read
failed within the client's 6 s, where G1 had served all 150 gets; the cause was not examined.

The bounds are separate, and their sum exceeds the heap if all are reached at once. So this is a measured margin and not a
proof, and it is thin at 256 MiB per shard.

## Values of a binary request

JSON bodies were limited to 2 million tokens, but a binary frame could decode to 8 million objects.
Both now have the same limit.

## Very large updates

One legal update stalled a shard for over a second. The guess was a quadratic loop. The only one, a copy
of the segment array per touched range, was not the whole cause: validation also parsed both numbers in
every comparison, and every search decoded the segments' first entries again. Thread CPU time, one run
each on a busy machine, with the three changes together:

| Update | Step | Before | After |
| --- | --- | --- | --- |
| 2,000 numbers of 900 digits, added to a set | Decode | 689 ms | 36 ms |
| 100,000 fields, overwritten | Evaluate and apply | 422 ms | 226 ms |
| 100,000 new set elements | Evaluate and apply | 84 ms | 135 ms |

The last row's code did not change, so it shows the noise.

The cost is still paid in one step. On three cold nodes with 256 MiB of heap, writes of 100,000 elements
or fields took 0.6 and 1.0 s. Bodies near the token limit took 5 to 7 s, caused elections and ended as
`outcome_unknown`; no node ran out of memory. An update is therefore limited to 200,000 fields and
elements. Removing the remaining stall needs evaluation in slices.

Most of the rest was cache misses: elements were looked up in the client's order, and each lookup parsed a segment. They are now sorted
first, and cleared prefixes are merged with the entries instead of searched. Thread CPU for 200,000 entries, from decoding the request to
encoding the delta, in the first and the third round of one JVM on a busy machine:

| Update | Before, ms | After, ms | After, at a remote site |
| --- | --- | --- | --- |
| New strings in a set | 804, 304 | 737, 386 | 76, 18 |
| The same strings again | 1,550, 854 | 496, 711 | 56, 60 |
| The same numbers again | 1,611, 1,537 | 476, 616 | 40, 58 |
| Removal of the strings | 791, 541 | 573, 689 | 22, 27 |
| The same fields again | 378, 338 | 331, 397 | 39, 61 |

The worst case halved, and the others are within the noise. Evaluation is a pure function of an immutable record, so it could run on another
thread while only its partition waits. That was not built.

## Division of the heap

Each shard gets an equal part of the heap, and divides it:

| Use | Share | When it is full |
| --- | --- | --- |
| Cached records and postings | 40% of what exceeds 128 MiB | Eviction |
| [Sorted term history](term-history-log.md) of old cursors | 1/64, from 4 to 256 MiB | Eviction. A cursor that alone needs more expires. |
| Write buffers | Three of a tenth each, at most 192 MiB | A [checkpoint](../docs/storage.md#checkpoints) starts |
| Requests as received | 1/64, from 24 to 256 MiB | `overloaded` above 8 KiB |
| Decoded and expanded requests | 1/20, at least 20 MiB | The same |
| Replies that reads collect; hits and groups on replicas | One [response](../docs/http-api.md#limits); half of one. Two reads may each reach a whole response. | `overloaded` above 32 KiB |
| Records that replicas hold for scans, feeds, histories, previews and snapshot reads | 1/32, at least 9 MiB | The reads [queue](bugs/concurrent-reads-exhaust-heap.md), and get `overloaded` once the queue is a second long. |
| Chunks that a restore assembles | 1/32, at least 9 MiB, or one chunk | `overloaded`, and the command [waits](bugs/restore-chunks-have-no-bound.md). |
| Writes that are not yet applied | 1/32 | `overloaded` above 64 KiB per partition |
| Responses that clients have not read, in direct memory | 1/16, at least 32 MiB | `overloaded` above 16 KiB. Connections that made no progress for a second are closed. |
| Messages to the node's other shards; to other nodes, in direct memory | 1/32, from 16 to 64 MiB; 64 MiB | They are dropped and sent again. |
