# `site_behind` misled the failover

- **Found by** an independent tester of the clients.
- **Symptoms:** One bulk with a foreign context moved the client out of a healthy site. Saves kept it in a site that awaited its first sync.
- **Cause:** Contexts in a bulk were overlooked, and for other writes the error counted as service.
- **Fix:** With any context, it counts neither way.
- **Cost:** None known.
- **Test:** `FailoverTest.staysInSiteThatLacksOneContextOfABulk`, `FailoverTest.leavesClosedSiteAlthoughSomeRequestsHaveAContext`.
