# A node could not start after a crash during its refill

## How it showed

Seed 10001069 of the simulator failed a node's disk while that node received a Raft snapshot. Each later start then threw `NullPointerException: chunk`
from `FeedMarks.findLast`. A real node would have stayed in a crash loop until its directory was emptied. No data was at risk, because its peers had it.

## Cause

A snapshot is installed in place, and a checkpoint can store any prefix of its rows. `StateMachine` says so: without `Group.hasState`, the store has arbitrary remains.
`ControlReplica` honors that, but `PartitionReplica` opened a `PartitionState` from the remains. That was harmless while its constructor read only the rows that arrive last.
The marks of the change feed made it read a `SequenceLog`'s last chunk, whose directory row arrives earlier.

## Fix

A replica without a state first deletes the rows from which a state opens, so it always opens an empty one. The next snapshot would have deleted them anyway.
Reading the last mark lazily would have fixed this seed, but left the trap for the next constructor that reads a row.

`InterruptedRefillTest` makes each row a chunk, and crashes the node after each of a refill's first 40 checkpoints. It fails without the fix.

## A failure that was the checker's

Seed 9310063 reported that a busy key's history lacked an early write. The checker's final read asked for 10,000 entries and ignored the cursor, but the page had ended at its size limit, after 2,269.
The checker now reads every page, and the seed passes on the same product code.
