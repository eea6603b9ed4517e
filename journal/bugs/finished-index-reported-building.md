# A finished index was reported as building

- **Found by** an independent tester of histories: five requests in runs with wiped disks.
- **Cause:** a refilled node builds its indexes alone. `Scatter` passed its answer on if the other replicas were silent for a moment, or refused until the deadline.
  That the five requests had this cause is an inference.
- **Fix:** `index_building` needs that answer from two replicas of one partition. Otherwise the read is retried, and ends with `no_quorum` at worst.
- **Cost:** none.
- **Test:** `QueryTest.queryWaitsForSilentReplicasWhileOneLacksTheIndex`.
