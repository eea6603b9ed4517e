# A Raft core of our own

## Problem

The budget is about 10 µs of CPU per replica per write, with dozens of groups per node. A replica
must also survive a wiped disk, and the protocol must run in a deterministic simulator.

## Options

These figures come from the study that preceded the implementation: three JVMs on loopback, 18
groups, fsync, 200-byte entries, a no-op state machine, on a shared 10-vCPU guest. CPU is summed over
the three nodes.

| System | µs/entry at 5,000/s | µs/entry saturated | Entries/s saturated | Threads per node |
| --- | --- | --- | --- | --- |
| Ratis 3.3.1, 10 ms append wait | 1,150 | 171 | 56,000 | 250 |
| SOFAJRaft 1.4.1 | 1,370 to 1,620 | 23 to 27 | 353,000 to 407,000 | 295 |
| Shared-log sketch (a lower bound, not Raft) | 420 to 460 | 3 | 1.3 to 1.7 million | 27 |

Both libraries keep a log and threads per group, and neither lets a test inject its clock. MicroRaft
can be simulated, but its flush blocks the group, and it documents an emptied voter as unsafe.

## Decision

Our own core: one class per role, effects through a three-method interface. The table does not
measure this core, only the reason to write it.

## What the simulation found

**Split votes.** Pre-vote does not prevent them: two followers that time out together grant each
other's pre-vote. Now the lower node id denies an equal pre-vote in the tick in which it began its
own, and a pre-candidate that grants one withdraws. The table shows 5,000 leader crashes in simulated
time, with 0.1 to 0.5 ms links and all nodes' ticks aligned, which is the worst case.

| Rule | Median ms | p99 ms | Maximum ms | Over 1 s |
| --- | --- | --- | --- | --- |
| Plain pre-vote | 420 | 2,157 | 7,771 | 281 |
| Withdrawal only | 419 | 1,511 | 3,355 | 262 |
| Withdrawal and tie-break | 408 | 584 | 608 | 0 |

The tail of the first row is long because failed elections back off. Without the backoff, no election
could finish while a sync takes longer than the election timeout.

**Learners must sometimes campaign.** The first version assumed that a leader is always a voter. In
3 of 4,800 seeds a group never recovered. One voter was recovering, and a second held an uncommitted
promotion of the learner, so it needed the learner's vote. The learner had a newer log without that
promotion: it denied the vote, and as a learner did not campaign. The third voter's log was the
oldest. Letting learners vote regardless of logs is unsafe, since a candidate with an ancient
membership could win with that vote. Instead the learner campaigns, without counting itself, repairs
the logs and hands over.

**Go-back-N for snapshots.** The receiver first dropped chunks that arrived out of order. Under
reordering, transfers missed the 20 s convergence limit in 39 of 60 seeds. It now buffers the window.

**A duplicate snapshot offer.** In 1 of 8,000 seeds a transfer never ended. A restarted receiver can
accept a delayed duplicate of the offer and wait for the first chunk, while its acknowledgments keep
alive a sender that is far ahead. Acknowledgments behind the sender's position no longer count.

## How much the simulation sees

Each rule below was removed in turn, and 200 seeds were run.

| Removed rule | Failing seeds |
| --- | --- |
| A leader serves barriers and changes membership only after a commit in its term | 196 |
| Peers' marks reveal a rollback | 146 |
| A leader's barrier waits for probe replies | 108 |
| A recovering replica does not vote | 40 |
| A follower acknowledges only synced entries | 19 |
| A snapshot is durable before appends resume | 1 |
| Recovery ends only after a commit without the replica | 1 |
| A recovering replica's acknowledgment does not count | 0 |

Random faults are weak on the last three, so `RaftTest` asserts each message by message.

## Bounds of replication

The leader sends an entry to its followers while it syncs it. The entry commits when 2 of the 3
replicas have synced it. Followers learn the commit index with the next append or read barrier, or
within 50 ms. At most 1 MiB is in flight to each follower of a group.

Entries stay in memory until every member has them. Once a shard's applied entries exceed half the write buffer's size, a
lagging member needs a snapshot. A shard sends up to 8 snapshots at a time, and spools the
entries after each to its store until the member has caught up. A crash during the installation restarts it.

The leader cannot be removed. It transfers leadership first, after its
pending writes have committed. A leader with a full disk hands over if the other two have space.
