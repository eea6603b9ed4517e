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
register. The salvage instead stops all replicas in memory, and reads the one with the latest log. A follower also applies its
uncommitted entries, since it learns of commits late. A leader does not: it never acknowledged them, and a successor may have replaced them.

The partitions are then not at one epoch. That is harmless for the site's own writes, which are all there, and `rejoin` waits until the
rebuilt site has the remote epochs that they depend on.

## The final epoch

No number is agreed. A site that has fenced an actor admits its epochs only from sites that have admitted them, so the maximum
over all sites stops rising once all have fenced it. The fence is separate from the retirement, because a rejoin needs the final epoch
first and the floors until it has read them.

A retired site used to be merged again when it returned. With pruned floors that would revive increments, so it must now rejoin.

## Detection

Reading the code for this work showed two gaps. Partition leaders streamed before the coordinator had checked for a rollback, so the
new branch could seal an epoch whose summary another site held from the lost one. And a rollback went unnoticed once either site had
dropped the reused epoch's summary. Streams now wait for the check, and term ids are kept as ranges. A first fix for the second gap,
in which a site remembered the last epoch that could have left it, became redundant and was removed.

If the first site that a rolled-back site reaches has seen nothing since the fork, it merges the reused dots. Waiting for all sites would
prevent that, but then one dead site and one power failure would stop replication. So all sites compare the terms of all actors, and stop
merging when they differ. A rejoin renames the dots of every fenced actor, not only the site's own, so both salvages merge exactly.

Not detected: a site whose last admitted epoch of the actor is the very one in the image, and one that takes a part of each branch
while it is connected to both sides. In the second case the two sides still report each other.

## What the simulator found

A version from a salvaged incarnation at first counted as satisfied once the salvage was merged, to spare clients a permanent
`site_behind`. Two of 1,500 seeds then served a read whose version named a write that the rollback had lost. The exception was removed.

With sites on different branches, 10 of the first 400 seeds failed, for two reasons. The site that had merged the new branch pruned floors
on the rolled-back site's word, so an owner now vouches for floors only once every site has its branch. And on the heal, partition leaders
met before the coordinators did, so one side sealed and admitted an epoch with the other's deltas. Streams now wait for the check after
every split, and not only after a restart.

`curie check --membership` then hung: a site whose first node had been replaced could not be rebuilt, because its configuration still
named that node as a founder. `curie site rebuild` rewrites the list.
