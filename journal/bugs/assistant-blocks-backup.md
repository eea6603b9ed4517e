# A suspended assistant blocked a backup, and another joined an abandoned one

- **Found by** an independent tester of the backups.
- **Symptom.** `backup create` waited for a suspended `backup assist` without a timeout, and its pin blocked all purges. After a crash of `create`, the next assistant failed with `overloaded`.
- **Cause.** A claim ended only with its process. An assistant took any unfinished backup for a running one.
- **Fix.** The creator waits 30 s, and then writes the claimed partitions itself. Only it writes or moves files into the backup, so an assistant that resumes changes nothing. An assistant skips a backup whose marker is not locked.
- **Cost.** A slow assistant's partitions may be read twice.
- **Tests.** `BackupAssistTest.creatorReplacesASuspendedAssistant` and `assistantIgnoresAnAbandonedBackup`.
