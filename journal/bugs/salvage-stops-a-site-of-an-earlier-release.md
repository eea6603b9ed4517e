# A salvage stopped a site of an earlier release, and then failed

- **Found by:** an independent tester of the backups.
- **Symptom:** `site salvage` of 0.3.1 stopped the nodes of 0.3.0, and then ended with `MalformedDataException`.
- **Cause:** The pages of 0.3.0 lack the missing history, and the command first noticed that when it read one.
- **Fix:** The command refuses before the stop, and names the release, if a node's `salvage.identify` lacks the id that 0.3.1 has added. The upgrade steps say which command takes the backup.
- **Test:** `BackupWriterTest.siteOfAnEarlierReleaseIsNotStopped`.
