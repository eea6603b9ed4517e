# Removing replacement nodes halted every coordinator

- **Found by** an independent tester of disk faults and node changes.
- **Symptom:** After three replacements and the removal of the three new nodes, each coordinator halted with a division by zero.
- **Cause:** A removal did not count the remaining nodes, and the placement divided by the number of their zones.
- **Fix:** A removal has the check of a drain. A stored layout without undrained nodes keeps its replicas.
- **Cost:** To cancel a replacement in a site of three nodes, add the old node again first.
- **Test:** `InvalidDefinitionTest.removalOfNeededReplacementIsRefused`, `PlacementTest.layoutWithOnlyDrainedNodesKeepsItsReplicas`.
