# `restore-table` copied another backup than the salvage

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** After a failed rejoin, the copy had the rebuilt site's records, with exit code 0.
- **Cause:** `rejoin` wrote its own backup beside the salvage, and the latest one is the default.
- **Fix:** That backup goes to a subdirectory. `restore-table` prints what it copies, and needs `--id` if a backup follows a salvage.
- **Cost:** None.
- **Test:** `RecoveryTest.rolledBackSiteRejoinsWithItsAcknowledgedWrites`
