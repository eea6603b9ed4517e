# Two checkers excused an incomplete history that had lost nothing

- **Found by:** an independent tester of the backups.
- **Symptom:** After any rebuild of a site, `curie check` and the simulator accepted a history that never completed. `curie check` also accepted a missing entry of a rebuilt site in a history that said `complete`.
- **Cause:** The fix that reports lost history let both take a site's loss for a loss of entries.
- **Fix:** `curie check` accepts a site in `pending_sites` only if an acknowledged write of that site, from before its rebuild, lacks its entry in some key, and accepts that missing entry only if every site reports it. The simulator decides for each partition. It also accepts a gap that a catch-up from the lost incarnation had left open, which `HistoryLossDetector` sees in the messages, because no site can tell that such a gap had no entries.
- **Cost:** `curie check` does not see gaps. It would report a violation if a site were destroyed with an open gap that holds none of the checked entries.
- **Tests:** `AuditWorkloadTest.acceptsAnIncompleteHistoryOnlyAfterALoss`. That change had dropped the final check of `complete`, which `rejectsAWrongMarkOfCompleteness` now requires. With `HistoryExecutor` changed to list every retired incarnation as pending, the simulator's seed 0 with the site operation `RETIREMENT` now fails.
