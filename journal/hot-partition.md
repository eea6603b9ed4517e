# The hot partition

## Problem

Under Zipf 0.99 one key gets about 5% of all keyed operations. At 750,000 operations a second that is 1,400 writes and 4,300 reads a second in
each site. Admission waits for every partition, so one that falls behind delays all remote writes of its site.

## The merge is not the limit

The first guess was CPU, and the plan was to join a key's deltas once per admission. Five copies of one registry case, each edited 1,400 times a second
and merged 300 ms late, settle at 12 KB of concurrent values. Medians on one core, through the record store and three indexes:

| Step | µs | Per second and replica | Share of a shard |
| --- | --- | --- | --- |
| Evaluate and apply a local write | 7 to 9 | 1,400 | 1% |
| Merge a remote delta | 8 to 11 | 5,600 | 5 to 6% |
| Render a read with its context | 9 to 12 | 4,300, on the leader | 4 to 5% |

A fifth of a merge is index work, and a tenth is the store. Writing once per admission would thus save 2% of one shard, and was not built.

## The stream's window was

All partitions together may have 24 MiB in flight to a site, and each had an equal share of that: 128 KiB from 192 partitions on. A batch is acknowledged
only with the next one or by a heartbeat, so the share carried about 2,200 writes of 200 bytes a second, on machines that cost no time at all. Small test clusters have few
partitions and therefore large shares, which hid it.

| Writes a second to one key, for 8 simulated seconds | Lag at the end, with the share | With up to 4 MiB |
| --- | --- | --- |
| 1,400 | 0.15 s | 0.15 s |
| 2,800 | 2.3 s | 0.15 s |
| 8,000 | 19.7 s | 0.15 s |

The window still grows only while the link's queueing delay is low. It returns to the share within seconds once less than a quarter is used. Otherwise
each partition that was ever hot would keep 4 MiB, and the replay after a short outage would flood the link. `HotKeyTest` has the last row.

## Spreading the reads gained nothing

The commit "Try sending the reads of hot partitions to all nodes" lets the Java client send those reads to any node, which forwards them to the replica in its row. The topology
names only leaders, and clients of 0.1.0 reject a longer one. On 40 nodes at 150,000 operations a second, the median of the clients' p99 per 10 s was 178, 115 and 322 ms for writes, reads
and pages in 3 minutes without it, and 180, 118 and 335 ms in the next minute with it. It was reverted. A [defect](feedback-loops.md) probably hid the gain, and those gets now [go to the followers](hot-keys.md).
