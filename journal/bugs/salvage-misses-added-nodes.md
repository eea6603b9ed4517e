# A salvage missed the surviving added nodes

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** Three emptied founders created a second incarnation, and `salvage` saved only that, with exit code 0.
- **Cause:** The command asked one gateway, which knows only its own incarnation.
- **Fix:** It asks every node for its incarnation, and salvages each. The founders still create the second one: they do not know the added nodes.
- **Cost:** A node that is silent or has not joined delays the command by `--timeout`.
- **Test:** `BackupWriterTest`
