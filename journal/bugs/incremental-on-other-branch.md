# Incremental backups after a rejoin could not be restored

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** `create` succeeded, and `verify` and `restore` failed on the digest.
- **Cause:** The parent was chosen by epoch numbers, and held another branch.
- **Fix:** The site must [contain the parent's branches](restore-joins-other-branch.md), or the backup is full.
- **Cost:** One request per partition.
- **Test:** `RecoveryTest.rolledBackSiteRejoinsWithItsAcknowledgedWrites`
