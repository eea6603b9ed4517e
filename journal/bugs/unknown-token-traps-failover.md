# A client stayed in a failover site that lacked its token

- **Found by** a second independent tester of the clients.
- **Symptoms:** Every request got `unauthenticated`.
- **Cause:** Every permanent error counted as service.
- **Fix:** That answer from a failover site moves the client on.
- **Cost:** None known.
- **Test:** `FailoverTest.leavesFailoverSiteThatLacksItsToken`.
