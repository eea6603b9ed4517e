# A resumed assistant failed a finished backup

- **Found by** an independent tester of the backups, in the code.
- **Symptom.** `backup create` failed to delete its job's directory, and discarded the backup.
- **Cause.** An assistant created files in it during the deletion.
- **Fix.** The creator renames the directory first, also when it deletes a failed or abandoned backup.
- **Cost.** None.
- **Test.** `BackupAssistTest.filesOfAResumedAssistantDoNotFailTheBackup`.
