# Members that fall out of the log

## Problem

A shard kept 96 MiB of applied entries for members that lag, which is about 25 s at the peak. A node that was down for longer, which includes most restarts, received snapshots of all its partitions: 4.5 GB
at 30 million records, and 57 GB at 400 million, for an outage that had cost it some hundred megabytes of log. [Slow machines](large-sites.md#a-follower-that-lags-gets-snapshots) fell out of the log in the same way during loads and heals.

## Options

| Option | Verdict |
| --- | --- |
| More memory | Not built. Five minutes take 1.1 GB per shard. |
| Read the entries from the write-ahead log | Not built. It interleaves all groups, so it would need an index, and a purge must be able to replace its files. |
| Every replica spools to its store | Not built. It survives a change of the leader, but doubles the writes of the two nodes that already carry the third's load. |
| `Replicator` sends ordinary appends from the spool | Not built. It needs flow control against the follower's apply rate, which a snapshot's transfer already has. |
| **The leader spools, and sends a transfer without state** | Chosen. `LogSpool` and the receiver's last phase already existed for the entries that follow a snapshot. |

`LagSpools` starts when half of the memory is used, and writes at most four chunks per group and tick, so that no tick copies tens of megabytes. The bound is 16 times the memory's, and the largest spool is deleted first.
To Raft a spooled append is a delayed message, so a wrong spool can cost a snapshot but no safety. A purge waits for a spool as it does for the log, and then deletes it.
At first a transfer read eight spooled chunks at once, however large their entries. It now keeps to its window of 1 MiB.

## Measurements

One site of 3 nodes with 512 MiB of heap, 150,000 records and 3,000 writes a second, on four shared cores. A node was killed, and started again after 62 s. This is one run.

No request failed. The p99 of writes was 36 ms during the outage, and 58, 36 and 26 ms in the three phases of 20 s after it. The restarted node received 144 MB from its peers in its first minute, live writes included, while its records took
over 300 MB. It spent 0.18 s on the transfers' steps. The same run without the spool was not made, so the gain in time is not measured.

`GroupSimulationTest` spools in half of its seeds, and the simulator in two thirds. 402 and 60 seeds passed.

## What remains

- A spool does not survive a change of its leader. A node that is down while a second one restarts or sheds its leaderships gets snapshots of those partitions.
- A spool is sent even if it is larger than the partition.
- Once its transfer has begun, a spool is bounded only by the disk, as after a snapshot.
