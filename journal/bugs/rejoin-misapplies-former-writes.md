# After a rejoin, a table's recreation hid the wrong entries

- **Found by:** an independent tester of the history.
- **Symptom:** A rolled-back site created a dropped table again. After its rejoin, the other branch's entries were hidden in all sites. After any rejoin, the entries of the dropped table that only the salvage had were shown again, and a revert restored their records.
- **Cause:** The rejoin renamed the dots of the salvaged writes, but not the sequences inside `former_writes/TABLE`.
- **Fix:** The rejoin renames those sequences with the forks of each partition, unless the cluster already has the value.
- **Cost:** None.
- **Tests:** `HistoryLifetimeTest.recreationInARolledBackSiteHidesOnlyTheHistoryOfItsBranch`.
