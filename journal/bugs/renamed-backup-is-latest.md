# An old backup under another name was restored as the latest

- **Found by** a review of the code.
- **Symptom:** a copy named `before-upgrade` became the default of `restore` and `verify`. So did a backup from a clock that had been ahead.
  A backup that was renamed, not copied, could not be read at all.
- **Cause:** backups sorted by their directories' names, and their files were looked up by the id in the manifest.
- **Fix:** they sort by the manifest's id, and their files are read from the directory. A new id sorts after all others. A renamed backup never becomes a parent.
- **Cost:** listing a directory reads each manifest.
- **Test:** `BackupDirectoryTest`.
