# One restart could fail a backup

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom.** With a mock site that serves no page of the first pin, `backup create` failed with `no_quorum`. It was not shown on real nodes.
- **Cause.** A follower that is short of memory gives up its pinned state, so it cannot serve the backup once it leads.
- **Fix.** The command starts again with a new pin, for up to three attempts.
- **Cost.** A backup that loses a majority while it reads fails after twice its `--timeout`.
- **Test.** `BackupWriterTest.backupStartsAgainIfALeaderHasLostItsPinnedState`.
