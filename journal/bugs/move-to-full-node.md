# Replicas moved to a node with a full disk

- **Found by** an independent tester of disks and membership.
- **Symptom:** a drain never ended, even after the full node was drained too, and no node was `ok_to_stop`.
- **Cause:** a full node accepts no snapshot, but the rebalancer did not know of full disks, and redirected a move only if its target was down.
- **Fix:** a full node is no target, and a running move to it gets another. Without another target, the replica stays where it is.
- **Cost:** not measured.
- **Test:** `PlacementTest.movesAvoidAndLeaveANodeWhoseDiskIsFull`.
