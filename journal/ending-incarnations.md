# Merging a damaged site's writes, and ending its incarnation

## Problem

A site that is rolled back as a whole, or loses a partition's majority, holds acknowledged writes that it cannot replicate. The first
`site rejoin` copied the affected records to a side table, lost deletes, and needed a quorum to read them. `site retire` only
stopped the retention: a dead incarnation's staged deltas kept an erased key `purging` for ever, and its floors stayed.

The options below were judged by counterexample. Only the chosen ones were built.

## Keeping the dots apart

| Option | Why not |
| --- | --- |
| A new actor after every restart of the whole site, so that no dot is ever reused | It needs no detection at all, and is the only complete remedy. But the last epoch of the old actor is unsealed, and clients hold versions that name it. Vectors and record frontiers would also grow with every power failure. |
| Replay the differing records as new writes | Not atomic across keys, not repeatable, and it overwrites concurrent edits unless each write carries exact removals |
| **Rename the dots after the fork, and join** | A restore already stages and admits rows in one epoch, and is repeatable |

The renamed dots keep their sequences, so floors, which name the sequence of a total, need no change. The new actor is the old one
plus 1, so a second run finds its work done. Only changed keys are pushed, as a delta interval. A full sync would raise the horizon,
and every other site would then need one too.

## Finding the fork

Renaming too much revives removed values and counts increments twice. Renaming too little loses writes.

| Option | Counterexample |
| --- | --- |
| The coordinator's term ids | They name epochs, not a partition's sequences. Other sites keep only the last one, and a catch-up brings none. |
| The site's last restart | It may restart again before anyone notices, and an image may be older than several restarts |
| The sequence that others had acknowledged | A lower bound only |
| **Each leader records its first sequence and a random id, in an ordinary record** | None, as long as the last 128 leaders reach back to the fork |

This is Raft's log matching across sites. The record needs no new message or file, and costs one delta per leadership with writes.

## Counters

If both branches continue a run, they hold `T + a` and `T + b`, and neither knows `T`. So increments start new runs after a restart
of all replicas. A new run for every leader would have been simpler, but would grow each counter without bound. Two more rules came
from working through the cases:

- A site must not prune the floor of its own run until the others have acknowledged the new branch. The lost branch may have
  continued that run, and its total would return without the floor.
- After a lost majority nothing forks, and a run crosses the last admitted sequence. The first design let the later total replace the
  cluster's. That diverges if one site has pruned the run's floor and another has not. The difference now becomes a run of the new actor.

## Reading a site without a quorum

A backup's pin needs the control group and each partition's majority. Forcing a quorum would have changed Raft and the epoch
register. The salvage instead stops all replicas in memory, and reads the one with the latest log. It applies its whole log.

At first a leader skipped its uncommitted entries, "because it never acknowledged them". That lost an acknowledged write: a successor commits
those entries. Both checkers had hidden it by pausing the clients before the loss. Simply applying them is wrong too: if the successor *replaced*
them, applied the retries and replicated those, each write merges twice, and a counter run continues on both sides of the fork.

| Option | Result |
| --- | --- |
| Undo the suffix from saved records | Not built. Remote admissions are interleaved with it, and the join would delete what the undo reverts. |
| Save each counter's total before every uncommitted increment | Not built. Counters become exact, but the writes still merge twice. |
| **Record the last committed sequence, and drop the suffix if the cluster forks from it later** | Chosen. The cluster then holds all that the replica had committed. |

A rollback must never look like that, so a branch that may follow one is committed before its first write: one more round trip, once per restart.

The replaced suffix can also admit writes of a second dead site that the cluster lacks. Such a partition was at first merged whole, which counted retries twice.

| Option | Result |
| --- | --- |
| Skip it anyway, as if a lagging follower had survived | Not built. It drops acknowledged writes that the salvage holds. |
| Save the records from before each uncommitted write, and replay without it | Not built. It is exact, but needs a new file of patient data that an erasure must purge, and a catch-up in the suffix has no deltas to replay. |
| Revert the suffix with the cluster's record, which has all that was committed | Built first: the suffix's entries gave way to the cluster's at the same path. A removal leaves no entry, so an `unset` stayed while the rest of its update was reverted. And a value that both the suffix and the second site had removed came back. |
| **The same, with the ids of the entries that only the suffix removed** | Chosen. The stopped replica lists them while it applies its log, and omits those that a remote delta removes too. They travel as records of the salvage, and hold no patient data. |

Only records that the second site may have changed are merged. A catch-up in the suffix has no deltas, so a value that both it and the suffix removed returns.

The partitions are then not at one epoch. That is harmless for the site's own writes, which are all there, and `rejoin` waits until the
rebuilt site has the remote epochs that they depend on.

## The final epoch

No number is agreed. A site that has fenced an actor admits its epochs only from sites that have admitted them, so the maximum
over all sites stops rising once all have fenced it. The fence is separate from the retirement, because a rejoin needs the final epoch
first and the floors until it has read them.

A retired site used to be merged again when it returned. With pruned floors that would revive increments, so it must now rejoin.
The rejoin then lost the increments of a counter that was removed meanwhile: the salvage holds `T + a`, and the pruned floor was the only record of `T`.

| Option | Result |
| --- | --- |
| The origin logs each replaced total until it is acknowledged | Not built. It costs every increment, and a long split exceeds any bound. |
| Never prune a retired actor's floors | Not built. Deleted keys stay, and the pruner visits them for ever. |
| **Before pruning, write the amounts to an ordinary record, under a hash of the run** | Chosen. Bounded by the counters that the actor had incremented. |

## Detection

Reading the code for this work showed two gaps. Partition leaders streamed before the coordinator had checked for a rollback, so the
new branch could seal an epoch whose summary another site held from the lost one. And a rollback went unnoticed once either site had
dropped the reused epoch's summary. Streams now wait for the check, and term ids are kept as ranges. A first fix for the second gap,
in which a site remembered the last epoch that could have left it, became redundant and was removed.

If the first site that a rolled-back site reaches has seen nothing since the fork, it merges the reused dots. Waiting for all sites would
prevent that, but then one dead site and one power failure would stop replication. So all sites compare the terms of all actors, and stop
merging when they differ. A rejoin renames the dots of every fenced actor, not only the site's own, so both salvages merge exactly.
That holds only if they are on one branch: otherwise they get the same dots, and each removes the other's writes. A rejoin therefore stores the history
that it renamed, and refuses a later salvage that forks from it. Merging that one would need a second salvage actor, for which the ids have no bit.

Two cases still diverged in silence: a site whose last admitted epoch is the one in the image, and one that had staged a part of one
branch and continued it with the other. Term ids name epochs, and these forks lie inside one.

| Option | Counterexample |
| --- | --- |
| Name each epoch by the term that *ends* it | A write stamped with an ended epoch can be logged after the image. Staged deltas have no term at all. |
| Drop staged deltas whenever the origin's term changes | The admitted case remains |
| **Log matching per partition** | None found. Each status names, per actor, the last held sequence and its leadership id. |

The side with more deltas compares the id, and also rejects a seal that ends an epoch before one of its deltas. An origin that lacks its own delta
confirms that with a read barrier, since a deposed leader lacks them too. The first version reported a false divergence after every rejoin of two sites:
a salvage brings deltas of the second site without their epochs. Seals are now compared only with a site that has every salvage.

Rollbacks of under 300 ms then broke causality in 3 of 7,500 seeds with site operations. One partition streamed the new branch before another had found
the lost one, and the other site admitted an epoch made of both. Dropping a partition's seals when its link fails would make a dead site's staged backlog
inadmissible. Instead no partition starts to stream with a site until all have matched it once.

## What the simulator found

A version from a salvaged incarnation at first counted as satisfied once the salvage was merged, to spare clients a permanent
`site_behind`. Two of 1,500 seeds then served a read whose version named a write that the rollback had lost. The exception was removed.

With sites on different branches, 10 of the first 400 seeds failed, for two reasons. The site that had merged the new branch pruned floors
on the rolled-back site's word, so an owner now vouches for floors only once every site has its branch. And on the heal, partition leaders
met before the coordinators did, so one side sealed and admitted an epoch with the other's deltas. Streams now wait for the check after
every split, and not only after a restart.

`curie check --membership` then hung: a site whose first node had been replaced could not be rebuilt, because its configuration still
named that node as a founder. `curie site rebuild` rewrites the list.

## Steps of a rejoin and a retirement

A rejoin:

1. It waits for the first sync, and until all sites that are not retired agree on the old incarnation's last epoch.
2. It takes a backup of the rebuilt site into the same directory, and finds in each partition the write at which the salvage
   and the cluster diverge.
3. It gives the later writes the dots of a new actor, and merges the changed records in one epoch. The other sites receive them by a
   [catch-up](../docs/replication.md#catch-up).
4. It retires the old incarnation.

A retirement:

| Step | Rule |
| --- | --- |
| Fence | No site listens to the incarnation any more. Sites learn this from each other. They still relay what one of them had admitted. |
| Agreement | Its last epoch is final in a site once every other site that is not retired has fenced it, and none has more of it. |
| Closure | The site drops the incarnation's remaining staged deltas, [purges](../docs/erasure.md) them, and prunes its floors. For a later rejoin it keeps each floor's amount, without key or field name: about 20 bytes, at most once per site. |

To detect a rollback, each site keeps the ids of the last 64 coordinator terms per actor.
