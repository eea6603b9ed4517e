# The documented expiry destroyed the newest backups

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** Incremental backups that followed a full one descended from the deleted chain.
- **Cause:** The choice of the parent ignored a backup that was still being written.
- **Fix:** A backup is full while an earlier one in its directory is unfinished.
- **Cost:** Sites that overlap in one directory write more full backups.
- **Test:** `RecoveryTest.backupThatOverlapsAnEarlierOneIsFull`
