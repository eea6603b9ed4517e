# Each new coordinator restarted an abandoned backup's timeout

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom:** while the coordinator changed at least once a minute, a dead command's pin or restore blocked further backups, rebalancing and purges. The simulator shows it.
- **Cause:** only the coordinator's memory held the time of the last renewal.
- **Fix:** the control group logs the idle time in whole seconds, and a new coordinator continues from it. No clocks are compared.
- **Cost:** one small log entry a second during a backup or restore. A new command, and a longer row of the control group.
- **Test:** `BackupPinTest.timeoutContinuesUnderNewCoordinators`.
