# Acting only on a confirmed layout

## Problem

A shard changed the membership of the groups that it led, and destroyed replicas, by whatever layout it had. That layout can be arbitrarily old: most
layouts are stored without a checkpoint, a control replica replays every intermediate one, and messages are lost. Four of 148,554 seeds failed for that reason.

| Seed | What happened |
| --- | --- |
| 54320056 at `5c6451c4` | A restarted leader repeated a finished move, and added a removed voter. |
| 60028050 at `19aaace8` | It reversed a whole move. The layout listed none, so nothing repaired the group, and the status said `healthy` with two replicas. |
| 50251866 at `5c6451c4` | A lagging node was removed from a group, added again and promoted. It then applied the layout that had removed it, and destroyed a voter's data. With one corrupt disk, the partition had lost its majority for good. |
| 60006887 at `19aaace8` | A node missed its own removal. The coordinator no longer sent it anything, so it routed requests by its old layout. |

## Options

| Option | Result |
| --- | --- |
| Checkpoint every layout | Not built. It does not help a node that lags, and [stalls requests](node-changes.md). |
| Wait for an announcement with the same version | Not built. An announcement can be as old as the layout. |
| Put the layout's version in Raft's membership entries | Not built. It changes the log format, and a move that is reversed before its first entry leaves no fence. |
| **Read the committed version after the observation** | Chosen |

A leader asks the coordinator once per term, and only if the membership differs from its layout. The coordinator answers after a read barrier, so the
version covers every layout that an earlier leader acted on. A replica is destroyed only if its membership has not changed since the read began, because
a replica that joins again learns a new membership before its promotion. One read serves all groups of a shard.

A leader now also corrects a membership for which the layout lists no move. That repairs the groups that earlier versions left wrong, and the remaining
race, in which a deposed leader reports a reversed move as complete. A shard that hears from no coordinator asks other nodes for the layout.

`StaleInputTest` scripts these cases by holding layouts back.
