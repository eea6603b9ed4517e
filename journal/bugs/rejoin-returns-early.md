# A rejoin ended before the other sites had the salvage

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** After a second loss of the site, the writes were in no site, and a repeated rejoin was refused.
- **Cause:** The salvage actor was retired at once, so the others closed it at epoch 0.
- **Fix:** The command waits for all sites that are not retired, and a repetition skips a closed salvage actor.
- **Cost:** `rejoin` lasts until the slowest site has caught up.
- **Test:** `RejoinTest.rejoinSurvivesTheLossOfItsSiteRightAfterItEnds`
