# After a failover, writes with the caller's key failed in any split

- **Found by** an independent tester of the clients.
- **Symptoms:** They timed out in the healthy first site.
- **Cause:** Versions were abandoned only for the current site.
- **Fix:** They are abandoned for any site. Such writes still fail during the first site's outage: another process may have sent the key there, so no
  other site can safely apply it.
- **Cost:** In a split, such a write can wait 3 s.
- **Test:** `FailoverTest.reportsChangesMissingInFirstSiteAfterStatusCallAndWritesThereWithCallerKey`.
