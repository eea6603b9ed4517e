# `backup restore` refused a backup that `backup verify` called intact

- **Found by** an independent tester of the operator's tools.
- **Symptom.** The restore ended with `chunk is malformed`, if the parent's site had pruned a tombstone that the backup's site still held.
- **Cause.** The row only named the tombstone, so its join was empty. The reader dropped empty records only from sparse files, and a site refuses them in a full sync. `verify` compared only digests, which ignore tombstones.
- **Fix.** The reader drops every empty record, except from an estimate. The tombstone is not needed, because the backup's site has all that the pruning site had applied.
  The site's check of a chunk is now `RestoreChunks.checkChunk`, and `create`, `verify`, `salvage` and `rejoin` apply it to the chunks that a restore would send.
- **Tests.** `BackupRoundTripTest.backupWithATombstoneThatItsParentHasPrunedRestores`, and `BackupWriterTest.backupOrSalvageThatARestoreWouldRefuseIsNotCompleted`.
