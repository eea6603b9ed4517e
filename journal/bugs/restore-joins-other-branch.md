# Restoring a backup of a lost branch deleted replicated writes

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** Exit code 0; most records of both branches vanished, and the sites differed.
- **Cause:** A restore compared only epoch numbers, and both branches use the same dots.
- **Fix:** `backup.compare` returns the site's branch at the last shared delta of each actor. The command checks it against the history in the backup
  before the transfer, before the last chunk, and afterwards. Old backups have that history too. While a restore is listed, the site admits no epoch of an actor
  of which the backup has more, so no other branch can arrive after the second check.
- **Cost:** A restore hashes the files once more; not measured. The lost branch needs `restore-table`.
- **Test:** `RecoveryTest.rolledBackSiteRejoinsWithItsAcknowledgedWrites`, `RejoinTest.runningRestoreAdmitsNoEpochThatItsBackupAlsoHas`
