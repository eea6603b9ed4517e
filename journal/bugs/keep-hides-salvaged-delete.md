# A `keep` hid the salvaged delete of a site that had retired it

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** One side of a split deleted a marked record and retired the other, which kept the record. The rejoin removed its old fields without a mark.
- **Cause:** The salvaged site had pruned the tombstone, as it waited for no other site.
- **Fix:** A salvage lists the incarnations that its site had retired. The rejoin adds a tombstone to each record that the salvage lacks, if one of those has kept it, or if it is marked or kept and loses a value.
- **Cost:** After such a rejoin, a record may be marked although its `keep` had seen every delete; keep it again. One more internal record per salvaged partition, in format version 3.
- **Tests:** `RecoveredKeepTest.keepDoesNotHideTheSalvagedDeleteOfASiteThatRetiredIt`, `salvageOfASiteThatRetiredNoOtherVoidsNoKeep`, `KeepTest.prunedDeleteOfASalvageVoidsAKeepThatReplacedEveryField`.
