# The roofline, and the distance to it

## Building blocks

Measured in isolation on an AMD EPYC virtual machine, in µs of CPU:

| Step | Cost |
| --- | --- |
| A Netty request, pipelined 32 deep; not pipelined; on an otherwise idle connection | 1; 13; 45 to 56 |
| [TLS and the audit log](tls-and-audit.md), each | At least 2 |
| A log entry on three nodes with fsync, saturated; at 5,000 a second | 3; 420 to 460 |
| RocksDB: get of 2 KB; merge of 100 bytes; read-modify-write; seek and 100 keys | 6; 10; 31 to 76; 36 |

## Per class

The roofline is an estimate with perfect batching: 5 µs for the request, TLS and the audit log, plus the storage step. It ignores read
barriers and index maintenance. The measurements are those of [docs/performance.md](../docs/performance.md#against-cassandra).

| Class | Model | Roofline, µs | Distance |
| --- | --- | --- | --- |
| Read | One get | 11 | 5.4x |
| Postcode page | One scan | 41 | 2.6x |
| Patient page | One seek | 11 | 4.8x |
| Count | One stored counter | 11 | 7.7x |
| Write | 5 log entries and 15 merges | 170 | 3.8x |
| Mix | Weighted sum | 46 | 6.2x |

With a read-modify-write on each replica, a write would cost at least 485 µs. The goal of 50 µs for the mix is thus at the roofline itself.

## The largest bottleneck

It appears to be the fixed cost of each iteration of the shard loop: wake-ups, system calls and syncs. The CPU per operation depends on
the load much more than on the class: 1,290 µs at 6,000/s, 877 at 12,000/s and 258 at saturation (ZGC). At 14,500/s, the highest rate within
10 ms, the nodes already use 11 of their 15 cores. And the classes measured alone, with larger batches, sum to 181 µs, against 286 for
the mix. Next come writes, which are 128 of those 181 µs.

A minimum interval between polls of the shard loop was tried on 2 x 3 nodes at 6,000 operations/s. Intervals of 0, 0.4 and 1 ms gave 720,
736 and 565 µs per operation, one run each on a noisy host. It was not kept.

[delta-chains.md](delta-chains.md) compares appending without reading, delta chains, and separate storage of large values.

## Pages were slower at low load

The first rate search found no passing rate. Below 6,100 operations/s, pages had a p99 of 20 to 49 ms, and reads mostly 2 to 3 ms. A query on a
follower waits until that replica has applied the current epoch's advance, and the follower learned of that commit only from the next
append or tick. The leader now sends the commit index when it applies an advance. At 6,000/s under ZGC the p99 of pages fell from 20.2 to
4.9 ms (200,000 records before, 20,000 after), and at 12,000/s from 12.6 to 7.8 ms (100,000 after). Closed-loop runs had hidden the delay.
