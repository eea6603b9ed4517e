# After history was lost with a site, the revert of every later job failed

- **Found by:** an independent tester of the backups.
- **Symptom:** For `history_days` after the retirement, each revert in an existing table ended with `not_found`.
- **Cause:** No site knew the jobs of the lost entries.
- **Fix:** The first chunk of a catch-up carries the hashes of all jobs in its source's partition, and the missing range keeps them. A fetch narrows them to those that its source lacks too, and backups keep them. A revert reports the loss only if its job is among them.
- **Rejected:** No rule from times is sound, because names are reused, and a whole earlier run may be lost.
- **Cost:** A catch-up makes one seek and sends 4 bytes for each job of a partition. All jobs count as lost beyond 1,024 of them, in a range from 0.3.0, and in one that a rejoin brings. A job whose name the lost site had used counts too.
- **Tests:** `HistoryScenarioTest.lostHistoryDoesNotAffectALaterJob`, `rebuiltSiteKnowsWhichJobsAreLost` and `restoredSitesKnowWhichJobsAreLost`.
