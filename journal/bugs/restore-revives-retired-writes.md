# A restore into a cut-off site doubled counters in all sites

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** Counters doubled and deleted records returned after the heal.
- **Cause:** The new incarnation did not know that the backup's actor was closed, and the other sites took its further epochs, although a rejoin had
  merged those writes under other dots.
- **Fix:** Coordinators exchange their closed actors. A site that has more of one becomes `rolled_back`, and leaders refuse a peer that has applied
  another branch of one. Its salvage then rejoins exactly. Before any of that, `backup restore` asks every other site that it can reach
  (`backup.check`, `backup.compare`), and refuses the backup.
- **Cost:** A silent site delays a restore by `--timeout`. If no informed site answers, the restore [needs `--force`](../unchecked-restores.md).
- **Test:** `RejoinTest.cutOffSiteDoesNotSpreadABackupOfRejoinedWrites`, `RecoveryTest.rejoinMergesEverySalvageInItsDirectory`, `BackupCheckTest`

If the command is cut off too, it has the same inputs as after the loss of all other sites, so only the operator can decide. Nor can the sites merge
afterwards. They hold one write under two dots, and the restored site's later edits name the old one, so one side's records must be renamed, which is a rejoin.

A second tester lost all sites, and with them the closed actors. A salvage actor in a vector now also proves that its incarnation has ended:
`RejoinTest.backupFromBeforeARejoinDoesNotMergeWithOneFromAfterIt`.

A third tester found that the check missed a retirement that waits for a stopped site, went on after a site refused the token, and let a `rolled_back` site veto a
valid backup: `RejoinTest.checkReportsARetirementThatWaitsForAnotherSite`. The command's part of the last two has no test.
That tester also saw that the check passed if the backup from before the rejoin was restored first: `SiteRestoreTest.conflictStopsEvenAForcedRestore`.

A fourth tester saw in the code that epochs miss a rejoin whose writes came with another site's salvage, or whose cluster had no epoch of the old incarnation. A restore now also compares each partition's dots
(`SiteRestoreTest.writesUnderTheirOldAndNewDotsAreAFork`). Nodes refuse the rejoin of an older command, which would drop what it cannot read (`RejoinTest.commandOfAnEarlierReleaseCannotRejoin`).
