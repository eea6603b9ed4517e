# A coordinator failover during a heal hid a site's writes from its neighbor

- **Found by** an independent tester of heals.
- **Symptom:** after its coordinator was killed, a site's new writes reached its neighbor only after the neighbor's own catch-up, 15 to 21 s later.
- **Cause:** a new coordinator knows no neighbor until one has admitted an epoch. With a staged round, it admitted the catch-up before that.
- **Fix:** in a term's first 5 s, a staged round waits unless all third sites are known as neighbors. A first sync does not wait.
- **Cost:** such a heal can take up to 5 s longer.
- **Test:** `HealingTest.newCoordinatorWaitsForTheNeighborThatStillTransfers`.
