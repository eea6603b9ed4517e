# Busy Java clients never left a site without a majority

- **Found by** an independent tester of the clients.
- **Symptoms:** Every request failed throughout the outage.
- **Cause:** The last node filled up and answered `overloaded`, which counted as service. So did status calls, and bulks whose operations all failed.
- **Fix:** `OutageTimer` sums the time of failures for the site. Only an answer that needs a majority resets it; `overloaded` continues an outage but
  starts none.
- **Cost:** A fault that 5 s of pure overload follow now causes a failover.
- **Test:** `FailoverTest.leavesSiteWithoutMajorityThatShedsLoadAndAnswersStatus`.
