# Replicas that lost data

## Problem

Raft assumes that disks never forget. Suppose A and B commit a write, A goes down, and B returns
empty. B then elects C, and the write is gone. Here absence also means deletion, so the loss would
spread to other sites.

## Noticing the loss

| Option | Why it fails, or works |
| --- | --- |
| Treat an empty disk as recovering | It misses a restored image, and cannot tell a new cluster from a wiped node. |
| Peers remember the highest log position | The rolled-back log grows past that position while the witness is away. |
| Compare with the position at start | The same, after a second restart. |
| Peers remember (generation, position); the disk lists where each generation ended | Chosen. A mark is either in this disk's ancestry or not, however late it arrives. The list keeps 64 generations. |

Generations must not repeat after a rollback, so each is the larger of the previous one plus one and
the wall clock, with 16 random bits. A wrong clock can cost a second recovery. After a loss, the shard
ignores marks from before it. Otherwise each returning witness would restart the recovery.

There is no separate start-up phase that waits for a majority. A peer's Raft messages are dropped
until its mark has been checked, so whichever majority acts has been compared.

## Rejoining

Catching up to the leader's commit index is not enough: that leader may be deposed without knowing
it. The leader therefore appends an entry after it sees the replica's new incarnation, and the other
voters must commit it alone. This proves that the leader was current after the loss. The replica then
records a vote for that leader, in case it had voted in that term before.

Incarnations are random, not ordered, since a wiped disk has no counter. A delayed reply can switch
the leader back to an old incarnation. The next reply switches it again, for the price of one entry.

New learners take the same path. That also covers a node that leaves a group, forgets its votes and
rejoins.

## Five voters

A candidate can count a vote, and stay paused while that voter is wiped and recovers without it. That looked unsafe, but the recovery's entry needs all three
other voters, which then refuse the candidate's older log. `FiveVotersTest` shows it.

A replica that knows what it lost [keeps its vote](bugs/two-bad-frames-stop-site.md).

## A full follower blocked reads

A follower with a full disk refused every command, and accepted only the leader's other entries. If it had missed one command, a new
leader's first entry could not reach it, so with the third replica down the partition served no reads. `FullDiskTest` passed at first, I infer because its
peers had no time to elect a leader and commit anything while the node was down. After failover became faster it failed 29 of 32 runs. A new leader now
sends a full follower what it missed, up to 64 KiB, and the unchanged test passed 8 of 8. A follower that had missed more still blocked reads, which under load is the normal case.

| Option | Verdict |
| --- | --- |
| Let the follower catch up in its reserve | Not built. It fails with no free byte, or once a snapshot is needed. |
| Let it acknowledge entries without their data | Not built. An entry on one disk would become readable. |
| Let the new leader prove that it knows every commit | Chosen |

While a voter is full, the leader sends only entries that it has synced, and says so. Such an entry is on two of three disks in its own
term, so it is committed. The follower uses that only once it leads: applying it earlier would show a write that a read at the old leader
then misses. A leader that is elected again in the very next term also knows every commit, since only it could have made one.
A restart used to erase that knowledge, and reads then waited for a second replica. A blocked leader now appends a **commit bound**: a no-op
that holds its commit index, which it does not raise before it has synced a later entry. Syncing the commit index before every commit would
cost a second sync per write while a disk is full. The bound costs one when the block ends, and needs no new record type.
It is written once the third replica has been silent for a second. If both healthy replicas fail within that second, the one that returns
cannot know which entries were acknowledged, and reads wait for the other or for space.

A blocked leader never becomes ready, so writes used to look for a leader until they failed with `no_quorum`. It now answers `disk_full`.
The control group can be blocked too, so batches carry the sender's disk state, and a status without a coordinator uses that.
