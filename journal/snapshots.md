# Snapshots for reports

## Problem

With 400 writes a second moving cases between regions, five regional counts missed the total in 43 of 60 reports. The only snapshot was a backup, which took 82 s to write and read back.
A snapshot must serve counts and queries, not only records. It must open within 300 ms, and cost nothing while there is none.

An arbitrary past epoch does not exist in a partition, which combines the epochs that it skips. Only a pin stops at an exact vector, so a snapshot is a leased pin.
The question was what a replica keeps when it reaches that pin.

## Options

None but the last was built, so the costs of the others are estimates for a shard of 15 million records in 38 partitions, with three indexes.

| Option | Why not |
| --- | --- |
| Undo rows in the replicated state: the first change of a key saves its former record | It survives restarts and never delays a purge. But it adds 2 KB to most writes, and a hook to each path that changes a record, a catch-up's write-back included. A count must read both versions of every changed record: about 10 s after ten minutes at the peak. |
| A second posting tree for the former and one for the new versions | It doubles the index work of each write, and a minimum cannot be subtracted. |
| A store snapshot and copy-on-write indexes for each partition, as a backup has for records | Partitions share their shard's trees, so 38 copies of the lists of leaves take 365 MB, and a count walks 38 trees. |
| One such copy per shard, with each partition paused until the last has reached the pin | All requests of the shard would wait for its slowest merge, up to 250 ms. |
| **One copy per shard, set back to each partition's pin** | Chosen. |

## Mechanism

At its pin, a replica notes its position in the change feed, opens a store snapshot, and goes on. When all replicas of the shard have done so, or after 100 ms, the shard takes one **frame**:
a store snapshot and a copy of each list of leaves. The feed names the few keys that each replica has changed since its pin. A reader thread puts their former records over the frame's store, and the inverse posting changes into its leaves.

After that, the ordinary page and count code runs on the frame. The write path has no hook, and paging needs no history of terms.

- **Late replicas** get a further frame. A call that spans two frames is refused for the second, and the gateway's retry separates them. That saved a second merge of pages and counts on the replica.
- **A catch-up's admission** changes too many keys to set back, so it takes the frame first. The coordinator starts no snapshot in the admitting epoch, where every partition would take one of its own.
- **A new coordinator** reads the lease from the pin's id, so the layout of an epoch is unchanged.
- **Snapshots do not pause balancing,** as other pins do. Overlapping reports could pause it forever, and a move leaves two replicas that have the snapshot.

## Erasure

Erased records must disappear, and counts must add up. Both cannot hold for a count that included the record, so that count fails.
Failing only the counts that match the record would have been an oracle: bisecting `where` finds the erased values. A query's cursor can hold the erased term too. So all index reads of that table fail.
Scans go on without the record, because one erasure should not end an export of an hour.

Each read passes a barrier although its data is fixed, so that it knows every acknowledged erasure. The rows of a catch-up are erased when it is admitted, long after they were staged,
so a replica saves those keys until then.

The purge waits for open snapshots, as it does for a backup. Each shard enforces the age limit of six hours without the coordinator. We took that for the bound of the delay,
but an independent reading found a second wait, for the snapshots that read the replaced value files, and an erasure can queue behind a running purge. That made the bound a day, until [two](bugs/snapshot-delays-later-purges.md) [fixes](bugs/queued-purge-waits-for-later-snapshots.md).

## Measurements

In a rehearsal of `bin/bench-snapshots` at 500 operations/s on shared cores, an opening took 65 ms in the median, and 112 ms at most.
The one full run, at 25,000 operations/s with snapshots held for ten minutes, exceeded its timeout of 900 s and left no output. It had not stalled: its warm-up and 20 phases alone take 860 s, and it prints only at the end.

A smaller run at c388cefb ended in 326 s. It had one site of three nodes on three shared cores, 60,000 records, 4,000 operations/s and phases of 20 s. No request failed, and 90 counts on the snapshot had one result.

| p99 of each phase, ms | Two before | Five with a snapshot | Two after |
| --- | --- | --- | --- |
| Writes | 18.0, 14.8 | 16.2, 11.3, 12.3, 12.7, 35.1 | 9.6, 10.8 |
| Reads | 13.5, 11.3 | 11.2, 8.6, 9.8, 9.7, 9.6 | 7.4, 7.9 |
| Pages | 16.6, 13.6 | 13.6, 10.5, 12.3, 12.1, 12.3 | 9.8, 10.3 |

The medians with and without a snapshot are equal, against a target of 1.2x. But the nodes were still warming up, and against the last two phases alone the ratio is 1.25x. The writes' 35 ms were not traced.
Under that load, 32 openings took 88 ms in the median and 116 ms at most.

## Tests

`SnapshotChecker` runs in every random simulation. Of its first 100 seeds, two failed with an expiry that no fault explained. Both were planned restarts of all nodes, which do lose a snapshot.

A later seed found that a node which is not yet in the layout could not open one: it waited for an announcement of the pin, and such a node gets none, and knows no coordinator. It now asks all control members, and reads the register.

In a rolling restart, two replicas had lost a snapshot, the third did not answer, and the read got `overloaded`, which a client retries in vain. That is now `snapshot_expired`.
Two scripted scenarios passed without the change. `LostSnapshotTest` now scripts the replies instead. It found the opposite error too: at the deadline, one replica without the snapshot made a read expire although the other two had only timed out.

The first test of a catch-up passed without the code for staged erasures: its writes fit the backlog, so no catch-up happened. Two mutations now guard that code and the setting back.

## A snapshot lost in a catch-up

Seed 8810050 failed at 45ccabb2. The first guess was another rolling restart, but the restart was in a different site. The memory limit was not the cause either. There were two causes.

**Reopened replicas forgot their staged erasures,** and so gave all snapshots up at the admission, even those that were opened later. The keys are now part of the catch-up's saved state, up to 65,536 per shard.
Finding them in the store instead would have read every staged record when a replica opens.

**A replica that installs a Raft snapshot loses the clients' snapshots.** Under the simulator's small logs that needs no fault, and in seed 10001287 it hit two replicas of one partition within 4 s.
The frame could outlive the replica's state, but nothing reports the erasures that the replica has skipped. We left that: on a server, it takes a lag of over a gigabyte of log.
`SnapshotChecker` excused such an expiry, until [a refill kept the frame](bugs/refill-ends-snapshot.md).

## Retained write buffers

A frame keeps the write buffers of its instant after their checkpoint. The live buffers shrink to make up for that, but only to an eighth. In a heap of 300 MiB, [two snapshots held 80 MiB](fault-audit.md), and the budget for all buffers is 90.

| Option | Why not |
| --- | --- |
| Read the engine instead once the buffers are written | That needs a checkpoint that ends exactly at the frame. Frames are taken inside an entry, where none can start, and each opening would add a file to level 0. |
| Close the oldest snapshot | It would end a long report without warning. |
| **Refuse a further snapshot while the retained and live buffers exceed two full ones** | Chosen. The opening gets `overloaded`, and the first snapshot is always allowed. |

### The pins of catch-ups

Pins retain buffers in the same way, and each replica takes its own. Two of a site's four nodes were down while it took 260,000 keys of 1,000 bytes, and then returned. The stalled epoch went to the other site as a catch-up.
In two of two runs, a returning node with a heap of 768 MiB exited with `OutOfMemoryError`. In its dump, store snapshots retained 380 MiB of write buffers.
We infer that they were its 32 pins: it had no client's snapshot, and `PinMemoryTest` shows the same growth. Each pin first writes its partition's backlog to the change index, so no two share all their buffers.

A follower needs its pin only if it becomes the leader. It now gives the pin up if the retained and live buffers exceed three full ones, and then acts like a restarted replica.

| Rule, one run each | Full collections of that node | Heap after the last three, MiB |
| --- | --- | --- |
| None | 37, and then the exit | |
| The retained buffers alone count | 45 | 758, 717, 283 |
| **The live ones count too** | 13 | 628, 617, 599 |

**Leaders still keep every pin,** so this is no bound. Listing the backlog's keys without writing them would remove the cause, but a pin would then have to keep the backlog from being truncated.
