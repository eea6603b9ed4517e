# Node changes put the control group's majority in one zone

- **Found by** an independent tester of disks and membership.
- **Symptom:** after nodes were added, replaced or drained, or a zone had been down for 5 minutes, the loss of one zone refused all writes.
- **Cause:** the rebalancer repaired only the zones of partitions. It kept all control members, and shrank their group to the first three.
- **Fix:** while all nodes are up, it moves one member at a time to a zone with at least two fewer. A shrinking group keeps members by zone.
- **Cost:** a few more moves of the control group after a change.
- **Tests:** `PlacementTest.convergesAfterEachNodeChange` and `controlGroupReturnsToAZoneAfterItsOutage`.
