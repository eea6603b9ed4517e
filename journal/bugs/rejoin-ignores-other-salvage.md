# A rejoin ignored one of two sites' salvages in a directory

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** Both rejoins exited with 0, and one site's record was lost.
- **Cause:** `rejoin` read only the latest salvage.
- **Fix:** It merges all of them.
- **Cost:** None.
- **Test:** `RecoveryTest.rejoinMergesEverySalvageInItsDirectory`

A second tester found that the first fix failed on an undone salvage of a running site. `rejoin` now skips and names such a salvage.
