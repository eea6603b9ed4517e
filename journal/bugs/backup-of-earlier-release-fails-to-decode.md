# `backup create` crashed against nodes of 0.3.0

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom.** The command ended with the stack trace of a `MalformedDataException`.
- **Cause.** Their pages lack the missing history, without which a backup of version 5 would claim to be complete.
- **Fix.** The command deletes its files, and says to use the command of the site's release.
- **Cost.** None.
- **Test.** `BackupWriterTest.backupOfAnEarlierReleaseNamesTheCommandToUse`.
