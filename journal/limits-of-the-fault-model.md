# Limits of the fault model

## Problem

Nine known issues were said to be undecidable from what the surviving nodes know. Such a claim needs two histories that leave the same state and inputs, but demand different answers. A model that had written none of the
arguments checked each against the code and its test. Seven hold. Two hold for a part of their issue, and the rest of those is a cost decision. [The guarantees](../docs/guarantees.md#limits) state the resulting behavior.

## A node returns from a disk image

**Argument.** A and B acknowledge a write. A is rolled back and B is down. A and C then have the disks and inputs of a history in which A lost power before the write, and there they must serve.

**Check.** It holds for a site that must survive a reboot beside a failed node. But the two histories share one fact that a site can choose to distrust: the machine has booted. `start_unconfirmed: after_reboot` adds Linux's boot id to the
identity of the files, so the existing confirmation of copies applies. The id extends the identity's last line: a shard accepts an added line as that of a newer release, and would trust an image from before the setting. It is not the default, because a
power failure that one node does not survive would then stop the site, and images are an operator's choice while power failures are not.

An image from the last second before B crashed is never noticed. B's disk then equals one with an uncommitted entry, which Raft must overwrite. Only a second round of syncs before each acknowledgment changes that, and
[two builds of it failed](bugs/old-or-cloned-disk.md#discovery). The setting closes this case too, since B's log takes part in the election (`UndetectedRollbackTest.imageOrCloneThatStartsUnconfirmedLosesNoWrite`).

## A cloned node

**Argument.** With A, its clone, B and C, two pairs need not intersect, and each pair sees an ordinary majority.

**Check.** It holds for a clone with its memory. A clone that boots has a new boot id, so the setting covers it as well, which the argument had missed.

## A copy in place, followed by `chmod -R`

**Argument.** Contents, inodes and times equal those of a node that crashed when the copy was taken, and then had its `chmod -R`.

**Check.** It holds: the only trace was the change time, which `chmod` overwrites. But such a restore needs no reboot, nor does the rollback of a data volume, so `after_reboot` misses both. That is the reason for `start_unconfirmed: always`. A node now [distrusts both histories](bugs/chmod-hides-restore-in-place.md), so only the volume remains.

## A version from the second after a site's image

**Argument.** The site and the version equal those after a power failure, when the version must pass.

**Check.** It holds for a plain read, whose version has the same bytes before and after another partition's write (`readWithoutAVersionInTheEpochOfTheImageDoesNotRecordALostWrite`). It does not hold for a read that
carries the write's version in `Curie-After`, because the gateway then knows that write's tip. That case was first left alone, since such a client can send both versions. But a client that hands only the read's version to another got a wrong answer.

`VersionRaiser` now copies the request's tips into the versions that it returns.

- A tip is dropped two epochs after it was first seen. The term mark of a later epoch then tells the branches apart.
- A chain of reads collects one tip per partition, and each costs about 20 bytes and one call. So a version keeps four, and the limit stays beyond them. Holding each such read until the next epoch would be exact, but cost it up to 100 ms.
- Release 0.2.0 would take the added bytes for term marks, so these versions are signed with another scope, and it refuses them as malformed.

## A full disk and a second failure

**Argument.** An entry that only the surviving healthy replica holds may have been acknowledged, so a read cannot hide it. It may also be on no other disk, so a read cannot show it.

**Check.** It holds for the keys of such entries after a restart. It is no proof for other keys, or for a pending admission, whose deltas and epoch are already on a majority. An [attempt to serve them](bugs/full-disks-stop-reads.md) was undone. Two of three replicas can store nothing in this state, and the refusal gives no wrong answer.

## A site says `purged` before a concurrent write arrives

**Argument.** During a split, a site has the same inputs whether or not another one accepts a write to the erased key. It could only withhold `purged` until all sites have answered, and that is what `curie erase` does.
A site's own state describes its own files at that time, and the arrival starts another purge.

**Check.** It holds for one site's state, but not for the command. A write that a stalled link delivered late reached a log after the command had exited with 0. The command now [has each site wait for the others' positions](bugs/purged-before-delayed-write.md).

## A caller's idempotency key cannot fail over

**Argument.** No reachable node can tell a key that the silent site has applied from one that was never sent.

**Check.** It holds. Removing the duplicate after the heal would repair a counter, but not two different answers to one conditional write. A client that has never sent the key cannot speak for an earlier process, and surviving
a process is the purpose of such a key.

## Recovery with missing history

| Issue | Argument | Check |
| --- | --- | --- |
| [Increments after a floor that 0.1.0 pruned](bugs/floor-pruned-by-old-release.md) | A total of 105 may be 100 removed and 5 new, or the reverse. | It holds. Deltas hold totals too, so no file has the amount. |
| [A backup with a trimmed history](bugs/rejoin-after-many-leaders.md) | An ancestor and a lost branch leave the same last 128 branches. | It holds in general. The records could decide some backups, as in a rejoin, but the refusal loses nothing. |
| [A rejoin marks a kept record](bugs/rejoin-marks-kept-record.md) | Once pruned, an unset equals a delete, and an image has any age. | It holds, also with a tombstone for every delete, unless tombstones are permanent. |
