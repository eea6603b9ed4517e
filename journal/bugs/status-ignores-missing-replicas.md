# `ok_to_stop` and the status ignored missing replicas

- **Found by** an independent tester, from the code.
- **Symptoms:** `node ok-to-stop` allowed stopping a partition's last intact replica. A site was `healthy` while a dead, drained node still had replicas.
- **Causes:** only a leader reports lagging replicas, and a partition with two recovering ones has none. The status excused every drained node.
- **Fix:** a recovering node blocks the stop of its peers, and a drained node counts until its last replica has moved.
- **Cost:** none.
- **Tests:** `MembershipTest.lastIntactReplicaOfAPartitionWithoutALeaderMayNotStop` and `statusIsDegradedWhileADeadDrainedNodeHasReplicas`.
