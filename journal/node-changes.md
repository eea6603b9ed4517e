# Changing nodes under load

The node operations had passed the simulator's checks, which look at answers and not at latency. These are the
findings of their first runs on real processes; [membership.md](../docs/membership.md#latency-during-changes) has the method.

## `ok-to-stop` answered from old reports

The coordinator calls a node down after 2 s of silence. A script that stopped one node and asked about the next at once
was told yes, which would have cost the majority. The simulator's test had waited 5 s before it asked. The coordinator
now waits 1 s, and counts only the reports that arrived after the question.

## Latency

p99 in ms of the worst 10 s window, as normal / addition / drain, at a load average of 29 to 52 on 32 cores. Each row is one run.

| Version | Write | Read | Index page |
| --- | --- | --- | --- |
| First | 24 / 73 / 57 | 9 / 40 / 43 | 12 / 341 / 293 |
| Queries ask a leaving replica last | 16 / 44 / 51 | 10 / 22 / 20 | 20 / 76 / 44 |
| **Reads of one key do too** | 17 / 56 / 52 | 10 / 36 / 33 | 14 / 79 / 61 |
| Also paced installation of snapshots | 15 / 22 / 30 | 6 / 9 / 7 | 12 / 34 / 27 |

A leaving replica is removed from its Raft group before the layout says so. Until then it was still asked, and its
read barriers waited for a leader that no longer spoke to it. A query visits many partitions, so it met such a replica in every
round of moves. For reads of one key no gain is visible in the noise.

The last variant ran each step of `SnapshotReceiver` in the catch-up's background queue, instead of four steps per
iteration of the loop. The drain took as long as before. It was not kept, because it limits an installation to 15% of a busy
shard, while the leader retains only 32 MiB of log for it. A large partition under heavy writes might then never finish, and
that was not tested. It is the likeliest way to reach twice the normal p99.
