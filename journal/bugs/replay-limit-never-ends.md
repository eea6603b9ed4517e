# Behind long links, a replay's limit never ended

- **Found by** an independent tester of the replication, from the code, and reproduced in the simulator.
- **Symptom.** In a chain with links of 290 ms, half a minute after a heal, a stall of one neighbor delayed the other's writes by 5.7 s.
- **Cause.** A replay ended at 4 remaining epochs. Its own limit kept more than that back, for the round trip to the neighbor.
- **Fix.** It also ends after 4 s with at most 25.
- **Test.** `ConnectedSitesTest.stalledNeighborDelaysNoStreamLongAfterItsReplay`.
