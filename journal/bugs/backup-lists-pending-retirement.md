# A backup from during a pending retirement was refused

- **Found by** an independent tester of the fixes of restores.
- **Symptom:** `backup restore` refused a backup that was taken while a retirement waited for a cut-off site.
- **Cause:** [an earlier fix](restore-forgets-retirement.md) listed every retired incarnation as closed, although nothing had been pruned for it and another site could have more of its writes.
- **Fix:** the manifest lists only the closed ones. A site inherits those together with the pruned rows.
- **Cost:** none.
- **Test:** `RejoinTest.backupOmitsARetirementThatHasNotClosed`, `backupListsTheClosedActorsOfItsSitesFirstSync`.
