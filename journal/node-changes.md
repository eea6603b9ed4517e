# Changing nodes under load

The node operations had passed the simulator's checks, which look at answers and not at latency. These are the
findings of their first runs on real processes; [the last section](#latency-during-changes) has the latest figures.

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
that was not tested.

## On separate machines

The `node-changes` workload made the measurement repeatable. A profile of the node that was being replaced, with paced installation and
2 cores, showed that the shard had only 30% of the CPU time. The JIT compilers had 34%, although the node had been under load for two
minutes. RocksDB's compactions had 30%, and the log showed a purge, which rewrites all of a shard's indexes, after nearly every move.
Each move also changed the layout twice, and each change made every shard of the site write a checkpoint.

Three changes followed:

- Installation runs in the background queue again. The leader marks its chunks urgent once a quarter of its log bound is used, which
  answers the earlier objection.
- A replica that has moved away is purged when the moves have ended.
- A shard checkpoints for a layout only if its own replicas change.

Write p99 in ms as steady / drain / replace / add, one run per entry:

| Nodes | Version | p99 | Server CPU per operation in `replace` |
| --- | --- | --- | --- |
| 2 cores, 3,000/s | Before, 200,000 records | 54 / 328 / 316 / 234 | 1,670 µs |
| | Paced installation alone, 150,000 records, while profiled | 36 / 811 / 144 / 86 | 1,390 |
| | Before, 100,000 records | 38 / 690 / 379 / 108 | 1,762 |
| | All three, and compactions at a low priority | 52 / 662 / 138 / 82 | 1,383 |
| 4 cores, 4,000/s | Before | 32 / 144 / 81 / 49; 91 / 130 / 78 / 69; 30 / 89 / 61 / 53 | 1,606 to 1,671 |
| | **All three** | 39 / 98 / 62 / 51; 44 / 95 / 66 / 51; 47 / 98 / 65 / 60 | 1,395 to 1,460 |
| | All three, and compactions at a low priority | 43 / 95 / 66 / 56 | 1,380 |

With 4 cores the gain is about a fifth in `drain` and a tenth in `replace`, and within the noise between runs; the saving in CPU is
not. The steady phase of the new version was slower in two of the three pairs, for a reason that was not found, and that flatters its
ratios. The last two changes were not measured apart. The low priority (`783823c`) gained nothing, and could starve compactions on a saturated
node, so it was reverted.

The first change costs 2,100 to 2,300 µs per operation, and the later ones 1,250 to 1,450. The likely cause is the compilers, which redo
the shard's hot methods when it first takes new branches; the drain also has four receivers at once. Neither was isolated. Why index
pages suffer more than reads was not found.

## Latency during changes

The target is a p99 within twice the normal one. Writes and reads meet it while a node is replaced or added. Index pages, and the
first change after the nodes have started, **miss it**. The cells are the range of three runs, in ms and as a multiple of the same
run's steady phase.

| Phase | Duration | Write | Read | Index page |
| --- | --- | --- | --- | --- |
| Steady, five nodes | 15 s | 39 to 47 | 21 to 34 | 48 to 55 |
| Drain, the first change | 11 to 13 s | 95 to 98, 2.1 to 2.5x | 54 to 61, 1.8 to 2.8x | 156 to 172, 2.8 to 3.6x |
| Replace | 34 to 37 s | 62 to 66, 1.4 to 1.6x | 38 to 41, 1.2 to 1.8x | 120 to 135, 2.2 to 2.6x |
| Add | 31 to 32 s | 51 to 60, 1.2 to 1.3x | 27 to 36, 1.1 to 1.3x | 88 to 97, 1.7 to 2.0x |

```sh
curie init -d site --partitions 64 --shards 2 --site a=n1,n2,n3,n4,n5
curie bench -d site --workload node-changes --records 100000 --rate 4000 --warmup 45 --duration 15
```

Five virtual machines of 4 AMD EPYC cores with TLS, whose network takes about 2 ms and much CPU, and one client machine. No request failed
and no answer was wrong; the runs were stopped before the final scan. The added node's process was already warm. With 2 cores a node
and one shard, the drain's write p99 was 13 times the steady one. A rolling restart is checked for errors, but its latency is not
measured.

A node receives at most two replicas at a time.
