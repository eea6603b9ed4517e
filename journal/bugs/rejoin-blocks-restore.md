# One site's rejoin made another site's backup impossible to merge

- **Found by** an independent tester of the operator's tools.
- **Symptom:** two sites on one side of a split were lost. After the rejoin of one, the other's backup was refused for good, and its deletes could not be recovered.
- **Cause:** the backup had the first site's writes under their old dots, and only a salvage could be renamed.
- **Fix:** `site rejoin --id` merges a backup as a salvage, and the refusal names it. A restore does not do that by itself, because it would retire the incarnation that was backed up.
- **Cost:** the manifest names that incarnation. Backups of earlier releases do not.
- **Test:** `RecoveryTest.rejoinMergesEverySalvageInItsDirectory`.
