# Read barriers without leases

## Problem

Reads outnumber writes four to one and must be linearizable. An index query needs a current replica
of every partition. No clock may decide safety.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| Leader lease | No messages | Rejected: a paused process or a drifting clock gives stale reads. |
| A log entry per batch of reads | A sync on two replicas | Rejected: reads would wait for disks, and stop when those are full. |
| ReadIndex on the leader | 1 round trip, 4 messages | Used. |
| Classic follower ReadIndex | 2 round trips, 6 messages | Used for learners and for more than 3 voters. |
| Follower and leader as the majority | 1 round trip, 2 messages | Used. |

The last row works because ReadIndex only needs a majority that was still in the leader's term after
the read began. The leader was when it answered, and the follower checks its own term when the answer
arrives. A recovering follower cannot use it, because it may have forgotten a later term.

Messages are shared by all reads and groups of one loop iteration. `GroupHostTest` counts 4 messages
for barriers on 20 groups at a leader, and 2 at a follower. A barrier adds its listener to a queue;
objects are allocated only per group and round.

So a follower's read takes fewer messages than the leader's. It can wait longer, because it must hold
and apply the entries up to the leader's commit index.

## Not tried

Probing one follower would halve the leader's messages, but reads would stall until a retry when that
follower pauses. Allowing one round in flight per peer would save messages at moderate load, for up
to one more round trip of latency.
