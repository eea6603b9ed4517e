# Sizes that multiply

## Problem

Each input had a limit, but their products had none. Four valid requests stopped sites:

- A bulk of 2.3 MB killed two nodes, and then the other site. Each set element repeats its field's name, so it expanded to 1 GB.
- A count with a prefix of 50 KB and an `in` of 10,000 values killed a node. So did a count of 60,000 groups of 2 KB.
- 300 conflicting objects and one shared value of 1 MB stalled every replica for over a minute.

## The products

The request types, the stream and the catch-up were read for the same pattern.

| Product | Change |
| --- | --- |
| Prefix x `in` values | Ranges are created one at a time. |
| Groups x term length x shards | Groups count toward the response limit on each replica. The gateway adds each reply on arrival. |
| Hits x term length | A replica's page also ends at 1 MiB. |
| Matching terms of a record x its size | A task remembers each record's first match. |
| Selected fields x records | The fields are sorted once, and joined with each record by seeks. |
| Keys of a multi-get x stored size | Limited, because a shard reads its keys in one step |
| Path x entries x operations of a bulk | `RequestSize` measures the expansion at the gateway, before a replica sees it. |
| Operations of a bulk x postings or record size | The bulk's window follows its completion rate. |
| Array elements x indexes | Extraction stops at the overflow limit. A table has at most 64 indexes. |
| Objects x objects x shared leaves; objects x paths | Digests of each object's own entries; hidden objects are found once per ancestor. |
| Depth x members, in JSON; digits of `1e10000` x groups | Skipping an object builds no map; a number is measured before it is formatted. |
| Status messages x size of a staged delta | Its epoch is kept in memory. |
| Admitted deltas x their size | An admission ends with the epoch that reaches 1 MiB. |
| Partitions x record size, in a catch-up | Large rows share one bound over all flows. |

Logs of 0.1.0 replay unchanged, and no limit applies to a merge.

### Conflicts

| Option | Verdict |
| --- | --- |
| Refuse a write that leaves more than N values | Rejected: merges and stored records exceed N, and 5 N objects of 4 MiB are still too much. |
| Compare objects by their own leaves alone | Rejected: a later dotted write can make different objects equal, so stored conflict flags would change. |
| Hash a map as a sum over its members, and let each object replace only its own summands | Chosen. A test compares it with the displayed values on 3,000 random conflicts. A 64-bit collision would hide a conflict. |

The response was a product too. Refusing it would make acknowledged data unreadable, and stop every scan, export and change feed at
that record. So beyond 4 MiB of repetition, each leaf is listed once.

### Bulks

The request does not show what an operation costs: a delete of 20 bytes can decode 4 MiB. So a bulk starts with 8 operations, and keeps
as many in flight as it completed in 250 ms, plus twice its first latency for the sake of slow disks. With 2,048 postings per record, the
longest probe took 3.1 s with a start of 32 and 500 ms, and 1.2 s with these values; one run each, with 12 and 48 partitions. An ordinary
bulk pays one or two more round trips, whose effect on imports was not measured.

### The other site

With the gateway's limits the four requests were harmless, but the largest bulk that they allow was not: 70 records of 3.6 MB, on
2 x 3 nodes with 256 MiB of heap and 12 partitions. The figure is the longest time without a successful write in the receiving site.

| Change | Live stream | Cut, then healed |
| --- | --- | --- |
| None | 5.8, 7.1 and 14.7 s; in a fourth run a node refused connections | |
| Large deltas wait before the log until it and the store have room | 7.4, 7.9 and 14.2 s. Dropped; it gained nothing on top of the next two either. | |
| Keep the epoch of a large staged delta | 0.3 and 0.4 s, with 1 and 2 full collections on one node | |
| And bound an admission by bytes | 0.3 and 0.4 s, with none on that node | 3.4 s; with 48 partitions all three nodes exited |
| And bound the large rows in flight | | 1.0 s; with 48 partitions 0.9 s. Bulk and heal take 17 s instead of 13 s. |

The first guess, memory in the log, was wrong. A profile showed the leader loading 3.6 MB from the store to read one varint, at each
update of its progress. The bound on rows needed one more change: a deposed leader's transfer is never acknowledged, and would have held it.

`ExtremeSizesTest` draws such sizes from a seed, while a client writes and reads through each of six nodes with 256 MiB of heap.

That test later lost two nodes to `OutOfMemoryError`. The bound had two gaps, and `LargeMessageLimit` closes both. One run of each cell:

| Gap | Reproduction with 70 records of 3 MB | Before | After |
| --- | --- | --- | --- |
| Sending a partition's last row closed its flow, which released the row at once | 192 partitions, so that most rows are last | Three nodes exited | Healed in 13 s |
| Each stream had its own bound | 48 partitions, and a cut too short for a catch-up | A node exited | Healed in 10 s |

The receiver now acknowledges the last row too. That message is not repeated, so a timeout replaces it. `LargeRecordHealTest` counts the
messages per round trip: 21 with the first gap, and at most 6 now.

### Refused writes

An accepted replacement of a large value happens once, but a refused one leaves the value, so a bulk repeats its cost on every replica.
`context_required` was raised only after the whole delta was built; now the first entry that would be removed raises it. The table has one run each of
300 operations on a set of 150,000 elements, on three nodes without the optimizing compiler. Lost leaderships include those of the start.

| Version | Assignment | Delete | Another client's median and slowest write | One node's lost leaderships |
| --- | --- | --- | --- | --- |
| Before | 1,100 ms | 135 ms | 0.8 and 4.3 s; two failed | 202 |
| Refuse at the first removal | 245 ms | 0.9 ms | 0.3 and 2.3 s | 13 |
| And before the set is listed or hashed | 6 ms | 2.4 ms | 0.02 and 0.8 s | 11 |

## One memory budget

Nine classes each had a formula, three of them the same one, and four divided the heap. `MemoryBudget` now has all shares, and a test
adds them up. `MemoryLimit` has the one rule: an account may always hold a little, and otherwise adds an item of any size while the total
is below the capacity. Under the old rules, two slow uploads could make a node refuse every other request with a body, and a request above the
capacity either never ran or excluded all others.

The read that was [exempt](memory-bounds.md#replies-that-a-read-collects) became a cap on what one account is charged, which unread responses already had.

## Overload

One site of 3 processes on 3 cores, with 512 MiB of heap each, ran `curie bench --workload registry --records 20000` in a closed loop, at three times
that throughput, and in a closed loop again. Other work shared the cores. One run each, in successful requests a second:

| Mix | Before | Offered | Overloaded | After | p99 while overloaded |
| --- | --- | --- | --- | --- | --- |
| `--mix write=1` | 25,800 | 77,400 for 25 s | 23,600, or 92%; the target is 80% | 23,800 | 1.5 s |
| Default | 16,500 | 49,600 for 60 s | 36,200 | 15,700 | 5.2 s |

All failures were `overloaded`, no answer was wrong, and no node ran a full collection, so nothing was changed. The second row does not
test the target: the busy machine held its closed loop far below the capacity, so it offered only 1.4 times what was served.

## What remains

- An update of 199,000 fields or 500,000 array elements is linear, and [another thread](bugs/large-update-stalls-shard.md) parses and evaluates it, but its partition's queries wait.
  Inserting decoded members into a tree was 636 of its 1,535 profile samples; a sorted list takes 130 of 1,072 (one run each).
- One write can make 1,024 postings of 1.3 KB in each of 64 indexes, if its key has 1 KB. That is 83 MB in one step, and was not tested.
- Each share can be exceeded by one item, and each request has a guarantee, [up to a bound](bugs/guarantees-exceed-heap.md). A response of control characters is six times as large in JSON.
  So the heap's margin is measured, not proven.
- A large message stops counting after 5 s without an acknowledgment, and the limit is per sending shard, not per receiver.
