# A restore forgot a retirement, and deleted increments returned

- **Found by** an independent tester of the operator's tools.
- **Symptom:** the only other site was rebuilt from a backup. The retired site then returned and merged, and a counter was 105 instead of 5.
- **Cause:** the backup lacked the pruned floors, but only the lost layout held the retirement.
- **Fix:** the manifest lists the retired incarnations; with only the closed ones, a tester's second restore forgot them again. If the backup has pruned floors, a restore retires them again, and is refused if the site hears one or has more of it.
- **Cost:** a new member of the manifest. Backups of earlier releases hold no trace of whose floors they pruned, so repeat `site retire` after restoring one.
- **Test:** `RejoinTest.restoreRetiresTheIncarnationsThatItsBackupHadClosed`.
