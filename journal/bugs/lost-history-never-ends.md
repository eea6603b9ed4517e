# Lost history was reported for good, and for tables that did not yet exist

- **Found by** an independent tester of the backups, before the release.
- **Symptom.** After 0.3.0 had restored a backup and 0.3.1 had retired the former incarnation, every history of a new table was incomplete, and every revert failed. A true loss had the same effect, without an end.
- **Cause.** A missing range had neither a table nor a date. The migration cannot tell the gap of a restore from that of a catch-up, and a restore by the command of 0.3.0 covered nothing.
- **Fix.** A range gets the day on which its gap ends, and counts for a table only during its `history_days`. A new table records the retired incarnations in the catalog (`former/TABLE`), and ignores their ranges. A restore by the old command counts as complete, like its backup.
- **Failed attempt.** The current `history_days` first ended the report, so lowering it hid a loss, as another tester found. A change now records the longer value in the catalog (`retention/`), and `HistoryScenarioTest.shorterRetentionDoesNotHideLostHistory` checks that.
- **Rejected.** Accepting the revert of a job whose known writes all follow the loss. A job that started in the lost site and continued elsewhere looks the same, and would be undone in part without an error.
- **Limits.** In a table that existed at the loss, histories and the [reverts of its jobs](lost-history-fails-later-jobs.md) report it until it expires, also if only the migration assumed it. A restore starts that time again.
- **Tests.** `HistoryScenarioTest.lostHistoryDoesNotAffectALaterTable` and `lostHistoryIsNotReportedAfterItWouldHaveExpired`.
