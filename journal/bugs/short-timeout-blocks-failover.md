# A short request timeout prevented any failover

- **Found by** an independent tester of the clients.
- **Symptoms:** A reader with 10 s stayed in a site without a majority.
- **Cause:** One request had to fail for the whole delay.
- **Fix:** The failing time of all requests is summed, timeouts included.
- **Cost:** Two slow requests that time out with no success between them cause a failover.
- **Test:** `FailoverTest.leavesSiteAlthoughEachRequestEndsWithinTheFailoverDelay`.
