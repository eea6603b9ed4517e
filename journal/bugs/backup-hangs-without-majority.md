# `backup create` waited silently without a majority

- **Found by:** An independent tester who followed up other testers' leads.
- **Symptom:** No output after 70 s with `--timeout 5`.
- **Cause:** The pin needs a new epoch, and the command polled for 12 hours.
- **Fix:** A pin or restore that waits gets `no_quorum` while a partition has no leader.
- **Cost:** None.
- **Test:** `BackupPinTest`
