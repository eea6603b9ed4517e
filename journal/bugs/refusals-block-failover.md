# A client stayed in a site that refused everything

- **Found by** an independent tester of the clients.
- **Symptoms:** It never left a site with full disks, or a failover site that lacked its table.
- **Cause:** Only transient errors counted as an outage.
- **Fix:** These refusals count too, with the time between them. Any success still ends the outage.
- **Cost:** A failed-over client that names only an unknown table for 5 s moves on.
- **Test:** `FailoverTest.leavesSiteThatRefusesEveryWriteAsFull`, `FailoverTest.leavesFailoverSiteThatLacksItsTable`.
