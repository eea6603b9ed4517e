# An import could not resume after a rejoin

- **Found by** an independent tester of the clients, before the release.
- **Symptom:** the import said that its rows were lost, although the rejoin had merged them all. Only starting over remained.
- **Cause:** it took `site_behind` for its last writes' versions as proof of a loss, but a rejoin merges them under other dots.
- **Fix:** the import then treats all finished rows as uncertain. It writes none of them again, and rejects those that differ from their record.
- **A tester of that fix** killed the import before its next checkpoint, which then counted rejected rows that were gone. The new checkpoint is now saved first; only that tester's script checks it.
- **Cost:** those rows are read again. A record that somebody has edited since is listed among the rejected rows.
- **Test:** `ResumedImportTest.resumeRejectsExactlyTheRowsThatARestoreHasRemoved`, which replaces a test that expected a refusal.
