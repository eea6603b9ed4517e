# A rejoin made a token valid that both sites had ended

- **Found by** an independent tester of the clients and access control.
- **Symptom:** a lost site had rotated a token, and had then ended the leaked successor. The operator repeated the rotation in another site. A rejoin of an earlier copy made the leaked token valid.
- **Cause:** the [exemption of successors](rejoin-locks-out-rotated-token.md) accepted any valid token of the lineage, here the cluster's own successor.
- **Fix:** a successor is exempt only if one of its predecessors is valid in the cluster, and has no successor there.
- **Cost:** if both sites have rotated a token, or the lost one has three times, its successor must be enabled.
- **Test:** `LossOfAllSitesTest.salvagedSuccessorIsSuspendedIfTheClusterHasRotatedItsPredecessor`.
