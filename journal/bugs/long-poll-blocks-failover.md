# A change feed kept its client in a site without a majority

- **Found by** an independent tester of the clients.
- **Symptoms:** All requests failed for 120 s, with a failover delay of 20 s.
- **Cause:** An earlier fix took a long poll that failed after 6 s as proof of service, but a last node can take that long to refuse one.
- **Fix:** A failed long poll counts neither way. Its next attempt does not wait, and so shows the site's state; then the wait goes on.
- **Cost:** One more request after a failure.
- **Test:** `FailoverTest.leavesSiteThatHoldsLongPollsAndRefusesOtherReads`.
