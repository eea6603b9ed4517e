# `/readyz` stayed 200 without a majority

- **Found by** an independent tester of security.
- **Symptom.** With 3 of 5 nodes down, the other two were ready and refused every write.
- **Cause.** A fresh catalog counted as proof of a majority, but two replicas of partition 0 suffice to renew it.
- **Fix.** A shard is ready only if it hears a coordinator, or has read the epoch register in the last 2 s.
- **Cost.** Two register reads per second and shard while there is no coordinator.
- **Test.** `ReadinessTest`.
