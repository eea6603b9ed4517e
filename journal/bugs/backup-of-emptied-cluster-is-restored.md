# A restore took the backup of the emptied cluster

- **Found by** an independent tester of the backups, in the code.
- **Symptom.** All sites were wiped and opened as a new cluster, and a scheduled backup ran. `backup restore` chose it, changed nothing and exited with 0.
- **Cause.** The default was the latest backup, whatever preceded it.
- **Fix.** Without `--id`, `restore` and `restore-table` refuse if an earlier backup of the cluster has writes, and precedes all that share a writer with the latest.
- **Failed attempt.** Comparing the vectors of epochs named the wrong backup, because two idle sites of one cluster can have no actor in common.
- **Cost.** Such a directory needs `--id` until a backup follows the restore of the earlier one, or that one is deleted.
- **Test.** `LossOfAllSitesTest.backupOfTheEmptyClusterIsNotTheDefault`.
