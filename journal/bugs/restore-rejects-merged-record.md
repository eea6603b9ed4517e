# A merged record of 12 MiB made a backup impossible to restore

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** `backup verify` passed, and `restore` and `rejoin` failed with `too_large`.
- **Cause:** A row was sent as Base64 in one request of at most 16 MiB.
- **Fix:** A chunk of over 2 MiB is sent in parts, which the partition's leader assembles.
- **Cost:** The leader holds the chunk in memory, as in a catch-up.
- **Test:** `RecoveryTest.mergedRecordLargerThanARequestIsRestored`
