# Limits of recovery

## Problem

A salvage, a rejoin or a retirement can leave acknowledged writes for repair by hand, or lose them. Such a limit is final only if two histories leave the same disks but need different results.
Four limits have such an argument. An independent check accepted those for a gap in a log and for staged parts, and narrowed the other two to what is described here. One more can be fixed in principle, and is a [known issue](../docs/known-issues.md#recovery).

## Limits without a fix

**Writes after a gap in a log.** The lost entry created a record, or wrote another key. A later write with `require: absent` was refused in the first history and acknowledged in the second, and the surviving bytes are the same.
So a salvage can only [estimate](bugs/salvage-drops-writes-after-gap.md) them.

**A counter without a history that both sides of diverged nodes incremented.** The sides hold the totals 7 and 8. The sum is 10 after a common 5, and 14 after a common 1. Once the logs are truncated, both histories leave the same disks.
A clone with its memory can fork at any write without knowing it, so only the permanent storage of every increment would tell them apart. A node that restarts from an image forks only under the
[limit of `start_unconfirmed`](limits-of-the-fault-model.md#a-node-returns-from-a-disk-image). The rejoin lists the record. With a history, it [adds the counter up](bugs/diverged-counter-loses-increments.md).
Surviving logs are not used. A delta holds a total and no amount, so the backlog tells the common sum only while some site lacks the last common increment. The replicated log holds the amounts, but not which conditional writes were applied.

**Two salvages that differ in uncommitted writes.** The first holds an uncommitted increment, which its rejoin has merged. The second holds an equal, acknowledged one in its place. That was the client's retry, or another client's write.
The first history needs one increment, and the second two. Only the idempotency keys differ, and the second side forgets them within 21 minutes. So the rejoin [omits that increment and lists the record](bugs/second-salvage-is-refused-whole.md), and merges the rest. Saving the keys could decide the salvages of those minutes, and was not built.

**Staged parts of an epoch whose origin is lost.** A site has staged a write in one partition, and lacks the seal of another. The origin wrote nothing there, or wrote that write's cause, or the rest of its batch.
The site's disks are the same, and showing the write in the last two histories breaks causality or atomicity. Such an epoch has not replicated, so the retirement purges it.

## Limits that a fix could remove

**A salvage that holds the rejoin of a rolled-back or diverged incarnation** is [refused](bugs/salvage-with-rejoin-is-refused.md) once the cluster has the same writes from another source.

## Refuted suspicions

- A restore that continues across an upgrade from 0.3.0 has the same bounds on its chunks in both releases. If a chunk were still refused, the command would fail, and could be repeated after the abort.
- A restore does not compare the resulting records, because they differ from the backup's whenever the site has other writes. It checks each partition's digest before the last chunk, and the site's branches afterward. `BackupRoundTripTest` compares the results.
