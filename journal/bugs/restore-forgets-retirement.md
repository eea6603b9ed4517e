# A restore forgot a retirement, and deleted increments returned

- **Found by** an independent tester of the operator's tools.
- **Symptom:** the only other site was rebuilt from a backup. The retired site then returned and merged, and a counter was 105 instead of 5.
- **Cause:** the backup lacked the pruned floors, but only the lost layout held the retirement.
- **Fix:** the manifest lists the closed incarnations. The epoch that admits a restore or a catch-up closes those of its source, so later backups list them too. A restore is refused if the site hears one or has more of it.
- **Failed attempts:** the first fix retired them only at the command's next request, and only if the backup had pruned floors, so it missed a command that died, and pruned tombstones.
  A second restore forgot them too. Listing every retired incarnation instead [refused valid backups](backup-lists-pending-retirement.md).
- **Cost:** a new member of the manifest. A new coordinator admits a restore only after the command's next request. Backups of earlier releases hold no trace of whose floors they pruned, so repeat `site retire` after restoring one.
- **Test:** `RejoinTest.restoreRetiresTheIncarnationsThatItsBackupHadClosed`, `restoreRepeatsARetirementThatPrunedOnlyTombstones`, `restoreRepeatsARetirementWithoutARequestAfterItsLastChunk`.
