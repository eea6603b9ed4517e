# The backups that followed one during a restore lacked the restored history

- **Found by** an independent tester of the backups, before the release.
- **Symptom.** A backup ran while a restore was uploading. Its incremental successors lacked 45 of 100 entries, and after their restore each history was `complete`.
- **Cause.** A backup omits staged history rows. Their feed entries precede that backup's position, and the admission adds none, so the next sparse backup never read them.
- **Fix.** A page says whether it has omitted such a row, and the partition's file then gets no feed position.
- **Cost.** The next backup reads the whole partition. After an aborted restore, all do so until its rows are applied or have expired.
- **Test.** `BackupWriterTest.backupThatOmitsAStagedHistoryRowHasNoFeedPosition`.
