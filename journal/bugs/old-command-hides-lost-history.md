# A backup by the command of 0.3.0 hid that history was missing

- **Found by** an independent tester of the backups.
- **Symptom.** That command backed up a site of 0.3.1 that lacked entries, and the restored history was `complete`.
- **Cause.** It ignores the missing ranges in a page, and a backup without them counts as complete.
- **Fix.** A page of a backup or salvage with missing ranges or omitted rows is refused unless the request has `keeps_missing_history`. A rejoin needs the command of format version 5.
- **Rejected.** Refusing every old command, because one backup host serves old and new sites during an upgrade.
- **Test.** `HistoryScenarioTest.commandOfVersion4CannotBackUpAnIncompleteHistory`.
