# Refusing a restore or rejoin that cannot be checked

## Problem

In 0.2.0, `backup restore` compared a backup with the sites that it reached, and only warned about the others. Tests that were expected to fail showed three results:

- A cut-off site accepted [a retired incarnation's writes](bugs/restore-revives-retired-writes.md), and became `rolled_back` at the heal.
- It accepted [a lost branch](bugs/idle-branch-restore-stops-merging.md), and a healthy site became `rolled_back`.
- `site rejoin` merged [a trimmed history](bugs/rejoin-after-many-leaders.md) of 0.1.0, and only then listed the counters that it might have doubled.

We had argued that the command cannot refuse, because a cut looks like the loss of all other sites. That shows only that the command cannot decide. The operator can.

## Options

| Option | Result |
| --- | --- |
| Give a site a new actor at each full restart, so that no dot is reused | Not built. It removes the cause, but changes every vector and all recovery code; see [ending incarnations](ending-incarnations.md). |
| Require an answer from each site of `cluster.json` | Rejected. Every restore with `--url` would need `--force`, even in a healthy cluster, and an outdated file would hide a site. |
| Let each site name the sites that it cannot answer for | Chosen. |

## Design

`backup.check` returns `unchecked_sites`. A site omits those that it has retired, and those that are connected and have no fence, rejoin or epoch of the backup that it lacks.
A rejoin already waits for that agreement, so both use one function. The command refuses if a site is in every answer's list and has not answered itself.
`--force` overrides a missing answer, but never a conflict that some site reports. This replaced the special case for refused tokens and TLS handshakes.

The check compared terms only at the backup's last epoch, so it missed a lost branch that was longer than a dead incarnation's real one. It now compares the last epoch that both sides have of each
incarnation, and `backup.restore` does too. If a side lacks that term, the restore needs `--force`, unless both end at the same epoch. Without that exception, one incarnation from 0.1.0 could require `--force` for good.

Two more cases were reproduced in the simulator meanwhile:

- A site in its first sync takes the end of a closed incarnation from the backup, although the other side of a split closed it earlier. That site cannot answer for the others, so they are asked.
- Only the restored site checked the incarnations that the backup had retired. A backup whose site had retired a running one passed that one's check, and made it `rolled_back` at the heal. Every site now checks them.

A rejoin lists the records that depend on an unknown fork before it sends a row. That reads a partition with a trimmed history once more; the time was not measured.

## Limits

The check is not atomic with the restore, and a site trusts a peer's last update for 2 s. A retirement in a cut-off site at that time can still be missed. The sites then detect it at the heal, as after a forced restore.

Tests: `BackupCheckTest`, `LostVersionTest`, `InterruptedFirstSyncTest`, `SiteRestoreTest`, `SalvageMergeTest`, `BackupWriterTest.rejoinOfATrimmedHistoryNeedsForce`, `RecoveryTest.restoreAfterTheLossOfAllSitesNeedsTheirAnswersOrForce`.
