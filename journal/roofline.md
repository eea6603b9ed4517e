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
barriers and index maintenance. The measurements are those of [figures-0.1.0.md](figures-0.1.0.md#against-cassandra).

| Class | Model | Roofline, µs | Distance |
| --- | --- | --- | --- |
| Read | One get | 11 | 4.2x |
| Postcode page | One scan | 41 | 2.4x |
| Patient page | One seek | 11 | 2.9x |
| Count | One stored counter | 11 | 7.5x |
| Write | 5 log entries and 15 merges | 170 | 2.5x |
| Mix | Weighted sum | 46 | 4.4x |

With a read-modify-write on each replica, a write would cost at least 485 µs. The goal of 50 µs for the mix is thus at the roofline itself.

## The largest bottleneck

The classes measured alone, with larger batches, sum to 128 µs, against 203 for the mix. Writes are 86 of those 128. A saturated node of 2 x 3
spent 35% of its CPU applying entries, 8% sending, 7% in the log's thread, 6% on queries, and 3% each compiling, collecting and checkpointing.

At low load the CPU per operation is far higher, 1,196 µs at 6,562/s, because batches are small. That looked like the largest bottleneck,
but batches grow by themselves under load, and no form of pacing lowered the p99: see [tail-latency.md](tail-latency.md).

[delta-chains.md](delta-chains.md) compares appending without reading, delta chains, and separate storage of large values.

## Pages were slower at low load

The first rate search found no passing rate. Below 6,100 operations/s, pages had a p99 of 20 to 49 ms, and reads mostly 2 to 3 ms. A query on a
follower waits until that replica has applied the current epoch's advance, and the follower learned of that commit only from the next
append or tick. The leader now sends the commit index when it applies an advance. At 6,000/s under ZGC the p99 of pages fell from 20.2 to
4.9 ms (200,000 records before, 20,000 after), and at 12,000/s from 12.6 to 7.8 ms (100,000 after). Closed-loop runs had hidden the delay.
