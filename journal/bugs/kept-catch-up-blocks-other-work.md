# A catch-up that was kept for a lost source held up the connected sites

- **Found by** an independent tester of the replication, before the release.
- **Symptom.** While the source was away, the site fetched no history of a connected site, and each heal of its neighbor took over a minute.
- **Cause.** The fetch yields to a transfer, and neighbors wait for one. Both relied on the abort that used to follow the loss of the source.
- **Fix.** The fetch yields only while the source's link is usable. From the moment of the former abort, the site reports no transfer to its neighbors and relays. It still keeps the rows.
- **Tests.** `HistoryScenarioTest.catchUpThatIsKeptForALostSourceDoesNotStopTheHistory` and `ConnectedSitesTest.catchUpThatIsKeptForALostSourceDoesNotDelayANeighbor`.
