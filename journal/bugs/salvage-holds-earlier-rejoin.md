# A salvage that held an earlier rejoin doubled counters

- **Found by** an independent tester of the operator's tools.
- **Symptom:** after a split had interrupted a rejoin, or after all sites were salvaged beside an old salvage, counters doubled and deleted records returned, with exit code 0.
- **Cause:** the rejoin renamed the first incarnation's dots again. It replaced the history of its salvage actor, or gave two writes one dot, so the first salvage then counted as another branch.
- **Fix:** a salvage keeps the dots of an incarnation whose rejoin it holds, and is merged before the others. It is refused if the cluster has those writes under other dots.
- **Cost:** in that last case, only `restore-table` could copy the salvage, until [a later fix](salvage-with-rejoin-is-refused.md).
- **Test:** `RejoinTest.salvageWithAnUnreplicatedRejoinDoesNotRepeatItsWrites`, `salvageWithARejoinKeepsItsDotsInAnEmptyCluster`.
