# A restore from a lost branch without writes stopped a healthy site

- **Found by** an independent tester of the recovery fixes.
- **Symptom:** a site was rolled back to an image that lacked no write, and a cut-off one was restored from a backup of the lost branch. The command exited with 0, and at the heal the first site became `rolled_back`.
- **Cause:** the command compared only the partitions' writes with the other sites, but sites also compare the coordinator's term of each epoch.
- **Failed attempt:** hiding the term of the backup's last epoch did not make the sites merge.
- **Fix:** `backup.check` compares the [backup's terms](rebuilt-site-accepts-lost-version.md) and its last epoch, and the command refuses before it changes anything.
- **Cost:** such a backup is refused even if the restored site has already seen all of it.
- **Later:** that check missed an unreachable or rebuilt site, and backups of 0.1.0. Those are [now refused too](../unchecked-restores.md).
- **Tests:** `LostVersionTest.checkReportsABackupOfALostBranchWithoutWrites`, `checkReportsALostBranchThatIsLongerThanTheNewOne`, `rebuiltSiteReportsItsLongerLostBranch`.
