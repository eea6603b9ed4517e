# Long polls outlived their connections

- **Found by** an independent tester of resource limits.
- **Symptom:** After 1,024 abandoned polls, live consumers got 429 for up to 5 minutes.
- **Cause:** Nothing told a request that its connection had closed.
- **Fix:** A poll checks its connection in each round.
- **Cost:** A client that only closes its sending half is answered without a wait, since TCP cannot tell it from one that has left.
- **Test:** `ChangeFeedTest.longPollsOfClosedConnectionsReleaseTheirSlots`.
