# Lost history was reported as complete, and differed between sites

- **Found by** a review of the tests, and an independent tester on real processes.
- **Symptom.** A site was destroyed after a catch-up had delivered its writes, but not their entries. After its retirement, the pages said `complete`. If a cut-off site then restored its backup, that site alone had the entries, for good.
- **Cause.** A gap meant both "more may arrive" and "entries may be missing", and the retirement ended both. No site remembered the range.
- **Fix.** `MissingHistory` keeps the second meaning. A range shrinks only to what a source lacks too, and each reply of a pull says what that is. Backups and salvages store their ranges, and a restore passes them on as a `HistoryCoverage`, so a whole backup restores to a complete history.
  A range that outlasts its gap is pulled once from each incarnation of each site, after that has ended its own gap and so restores no further row.
- **Rejected.** Keeping every gap that was given up would leave each restored cluster incomplete for good, because a restore opens a gap over all writes.
- **Failed attempt.** The command that ends a pull was first proposed together with the last items. It overtook them, because only they wait for credit, and three of about 15 seeds read a complete page without an entry. It now follows their application.
- **Checkers.** The simulator excused every write of a wiped site, and now only those whose site the pages name. The process checker excused all writes of a rebuilt site, and now only those from before the rebuild's end.
- **Limits.** A range does not tell which records or tables it concerns, or when its entries would have expired. So all pages of that partition stay incomplete. A backup of 0.3.0 has no ranges, and counts as whole.
  If a site that has restored such entries is destroyed after only some others have pulled them, the rest get them only from a later incarnation that has pulled them first. They keep reporting the range, and `curie verify` shows the difference.
- **Cost.** The stored history has version 5, and the log a new command. A manifest and a restore's first chunk carry the ranges.
- **Tests.** `HistoryScenarioTest.sitesAgreeOnWhatRemainsOfARetiredOrigin`, `sitesAgreeAfterTheRestoreOfARetiredOrigin`, `lostHistoryIsKnownAfterARestoreOfAllSites` and `historyIsCompleteAfterARestoreOfAllSites`.
