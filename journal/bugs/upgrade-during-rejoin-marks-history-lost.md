# An upgrade during a rejoin marked its history as lost

- **Found by:** an independent tester of the history.
- **Symptom:** A rejoin of 0.3.0 had admitted its records when the sites were upgraded. After the repeated rejoin, all histories were incomplete although no entry was missing, and later jobs' reverts failed.
- **Cause:** The upgrade counted a gap of 0.3.0 as missing unless its actor was retired, and a rejoin retires its actors only at its end.
- **Fix:** A site does not count the gap of one of its own salvage actors as missing, because its rejoin has brought those rows. The other sites pull them from it.
- **Cost:** If a site of 0.3.0 was rebuilt again after an unfinished rejoin, and then loses the source of those rows, it reports no loss, as in 0.3.0.
- **Tests:** `HistoryMigrationTest.gapOfAnInterruptedRejoinOfVersion4IsMissingOnlyInOtherSites`.
