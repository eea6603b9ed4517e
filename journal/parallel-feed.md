# A parallel change feed that can move between sites

## Problem

One cursor had to carry all of a site's writes, and reached 15,000 records a second against a peak of 150,000. Each waiting request polled every partition four times
a second, so 100 idle consumers took 0.6 cores. The 16 MiB of keys per partition lasted an estimated 40 minutes at the peak. The loss of a site meant a reload of the table.

## Continuing in another site

Positions belong to one site, so a cursor needs something that all sites understand.

| Option | Verdict |
| --- | --- |
| Each partition's applied sequences | Exact, but five numbers for each of 1,024 partitions make a cursor of about 20 KB, which proxies refuse in a URL |
| A wall time, less a margin | A clock would decide whether a change is missed |
| **One vector of epochs** | About 40 bytes |

A cursor holds the epochs whose changes its consumer has all received. Every 10 s, the leader of a changed partition logs a **mark** with the feed's position and the partition's epochs.
The old site derives the cursor's vector from the last mark before each position, and the new site starts each partition at the last mark that the vector covers.

An idle partition does not advance, so its marks would hold the vector back for good. A partition that was read to its end therefore contributes the site's latest epoch instead. Our first guess was that
all writes of epoch `e - 1` precede a barrier once `e` is published. That is wrong: a leader may still commit one that it had stamped earlier. But a leader releases an epoch only after sealing those before it, so `e - 2` is safe.

The new site must also list every key that the consumer holds in another state. Two cases did not:

- **A change that was undone.** The consumer sees a new field in the old site, which then removes it. The new site gets both in one row of a catch-up, which changes nothing there.
  Every row's key now enters the feed. Replicas must agree on positions, so this starts at a partition's first mark, and older logs keep their meaning.
- **A full sync or a restore** has no row for a key whose tombstone was pruned. The partition remembers the epochs of the last one, and a moved cursor that does not cover them expires.
  The cursor keeps its vector for that check, because the sync may follow the move.

Moving is an option and not the default, because a record can return to an older state. An interrupted import, which asks the feed what it may have written, relies on the refusal.
No site can name the keys of writes that were lost with another site, so a cursor that may have delivered one [expires at that site's retirement](bugs/moved-feed-keeps-lost-writes.md).

## Retention

Each mark carries the time since the previous one on its leader's monotonic clock. A wrong wall clock therefore expires nothing, and time during which a partition is down does not count.
Twelve hours at the peak are an estimated 12 GB of keys on each node before compression: 11,250 changes a second of 25 bytes.

## Waiting

The waiting requests of a shard share one poll for each table and segment, which reads only keys. It wakes all of them at the first change, and gives them its positions, so that they do not skip other tables' changes again.
We did not push changes from the replicas, because that needs subscriptions that survive elections, and a poll costs no more than one idle consumer did.
In `FeedScenarioTest`, 200 waiting consumers cause under 10% more events than one.

## Measurements

`curie bench --workload feed --records 200000` on two sites of three nodes with TLS, one run each, while other jobs kept all 32 cores busy. The records have 2 KB.

| Records a second | Java | HTTP |
| --- | --- | --- |
| One segment | 26,600 | 14,300 |
| Four segments | 102,500 | 44,800 |
| One segment, without contexts | 69,200 | 10,500 |
| One segment, two fields | 135,700 | 22,100 |
| Lag p99 at 4,000 operations/s, from a write in either site | 364 ms | 882 ms |

We repeated that at 41958101 on two sites of one node with one shard, 12 partitions and no TLS. The nodes and the client shared three cores of a busy machine, and each figure is one drain of 1 to 3 s.

| Records a second; server CPU for each | Java, 80,000 records | HTTP, 40,000 records, a cold path |
| --- | --- | --- |
| One segment | 40,500; 23.6 µs | 16,200; 29.3 µs |
| Four segments | 57,000; 15.9 µs | 22,400; 25.7 µs |
| One segment, without contexts | 96,200; 8.2 µs | 22,500; 19.2 µs |
| One segment, two fields | 153,200; 5.5 µs | 56,600; 7.8 µs |
| Lag p99 at 3,000 operations/s | 486 ms | 472 ms |

The target of 50,000 records a second for a segment is **met without contexts in Java, and missed with them**. The node then used 0.96 cores, and it has one shard thread. A record with its context takes 15.9 to 23.6 µs,
against 8.2 without. Through HTTP the node used under half a core, so the rest of each page's time is in the client, which does not overlap it with the next request. Two earlier Java runs in the same cluster gave 18,700 with cold JVMs, and 44,000.

The idle node used 0.029 cores over 20 s, and 0.026 over 31 s with 100 waiting HTTP consumers.
