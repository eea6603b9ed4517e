# After history was lost with a site, the revert of every later job failed

- **Found by:** an independent tester of the backups.
- **Symptom:** For `history_days` after the retirement, each revert in an existing table ended with `not_found`.
- **Cause:** No site knew the jobs of the lost entries.
- **Fix:** The first chunk of a catch-up carries a Bloom filter of all jobs in its source's partition, and the missing range keeps them. A fetch narrows them to those that its source lacks too, and backups and salvages keep them. A revert reports the loss only if its job is among them.
- **Failed attempt:** A list of hashes stood for all jobs beyond 1,024 of them, and a rejoin passed none.
- **Rejected:** No rule from times is sound, because names are reused, and a whole earlier run may be lost.
- **Cost:** A catch-up makes one seek and sends 4 to 8 bytes for each job of a partition, up to 64 KiB. By the formula, under 1 in 100,000 other names matches up to 16,384 jobs, and 1 in 40 at 65,536; beyond 131,072 all do. A job whose name the lost site had used counts too.
- **No fix for a range from 0.3.0:** Its catch-up carried only records, which name no job. So the surviving sites store the same bytes whether or not a lost write had a given job's name, and a report of success would be wrong in one of the two cases. All jobs count as possibly lost there.
- **Independent check:** A tester of the history agrees with that proof: the catch-up of 0.3.0 skips history rows, and only `HistoryIndex` knows jobs. The tester remarks that the rates above hold only for one filter, because `JobSet.union` never grows one. By the same formula, the union of two disjoint sets of 32 jobs matches 1 in 1,740 other names, and that of four 1 in 39. `PinnedState.readJobs` and `MissingHistory` form unions, and a match in any partition fails a revert. That was not reproduced.
- **Tests:** `HistoryScenarioTest.lostHistoryDoesNotAffectALaterJob`, `rebuiltSiteKnowsWhichJobsAreLost`, `rejoinedSalvageKnowsWhichJobsAreLost` and `restoredSitesKnowWhichJobsAreLost`; `JobSetTest`.
