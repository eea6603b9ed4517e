# A site refuses a valid backup after an interrupted first sync

- **Found by** an independent tester of the operator's tools.
- **Symptom:** in a cluster with a retired incarnation, a rebuilt site that has heard and then lost its peers refuses `backup restore`. Wiping it again makes the restore succeed.
- **Cause:** the site learns the fence at once, but its own vector is empty, so `BackupOperations` takes the incarnation's replicated epochs for unreplicated ones.
- **Fix:** before its first sync, a site takes the end of each incarnation that the backup lists as closed from the backup, also when it checks another site's restore.
- **Cost:** none. Such a site still refuses a backup from before the retirement, because it cannot tell whether that has unreplicated writes.
- **Test:** `InterruptedFirstSyncTest`.
