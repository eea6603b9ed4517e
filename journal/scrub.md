# Comparing replicas while they change

## Problem

`verify` hashes each replica on a snapshot, and can compare two hashes only if the replicas happen to be at the same change position.
Under writes they rarely are, so repeating it daily would leave the busy partitions unverified.

## Options

| Option | Why it fails, or works |
| --- | --- |
| Repeat `verify` slowly | Besides the above, a slow pass holds a snapshot for hours. That keeps overwritten data on disk, erased records included. |
| Maintain a hash at each write | It costs every write, and it hashes what should be stored, not what is. |
| Put a small key range in the Raft log, and hash it at apply time | Chosen. All replicas are in the same state by construction, and nothing is held between steps. |

Only the last was built. A step names a start and a byte budget, but no end key: a leader that had lost many records would otherwise
send its followers an unbounded range.

Index checks run on the live store, since each record or posting can be judged by itself. Counters cannot, so only `verify` checks them.

## Repair

The first design had replicas exchange their hashes, each discarding its state when outvoted. With damage in two replicas, a lagging
one could answer two steps before it acted on the first, and both would discard. Two empty replicas never recover. Now the leader
decides, and its verdict is a log entry, which the replica applies before it can answer another step.

Stopping the node, as a failed checksum does, would have been less code. But a bug that made different partitions diverge on two nodes
would then empty both. Discarding one partition bounds the harm.

The shard's indexes are reset first. Clearing a replica removes the postings that its records imply, and wrong records imply wrong ones.

## Rate

Two clusters of 3 nodes ran side by side, one with a pass in progress, on 150,000 records at 3,000 operations per second for 60 s.
The 32-core machine had a load average of 70 to 90 from other jobs, and each pair ran once, so small differences are noise.

| Step interval | Write p99, ms: scrub / none | Read p99, ms | CPU per node without requests, % of a core, in three 20 s windows |
| --- | --- | --- | --- |
| 100 ms | 106 / 50 | 88 / 38 | 4.6 to 5.2 / 1.2 to 1.8 |
| 500 ms | 24.4 / 24.0 | 16.1 / 15.6 | 2.4 to 3.0 / 1.6 to 2.7 |

The guess was a few tenths of a millisecond per step; the CPU figures imply about 0.9 ms. Each shard runs four steps per interval, three
for replicas and one for an index, so 100 ms occupied over 3% of its thread, which can reach p99. At 500 ms it is below 1%.

## Steps

Every 500 ms,
a shard starts one step in a partition that it leads, and one in an index. A step reads about 32 rows of case size, and holds no
snapshot. In a day, a shard can thus compare about 5 million records of the partitions that it leads, and check about 5 million
rows of indexes, where each record counts about twice per index. More data makes a pass longer, not heavier.

A running pass adds about 0.6% of a core per shard.
