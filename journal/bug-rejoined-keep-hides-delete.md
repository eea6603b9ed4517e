# A rejoined `keep` hid a concurrent delete

- **Found by** an independent tester of the operator's tools.
- **Symptom:** the record had lost its fields, but was neither marked nor in the conflict list. A heal marked it.
- **Cause:** the delete's tombstone was pruned once the rebuilt site had seen it, although its former incarnation's writes were still to come.
- **Fix:** tombstones stay until every former incarnation is retired. If the salvaged one is retired already, the rejoin adds a tombstone to each kept record that the cluster lacks.
- **Cost:** such tombstones stay until `site retire` or `site rejoin`. After a retirement, a record may be marked although its `keep` had seen every delete; keep it again.
- **Test:** `RejoinTest.salvagedKeepDoesNotHideAConcurrentDelete`.

**Open:** a cut-off site that is restored from an older backup can still keep a record whose delete all sites had seen and pruned (`keepInARestoredSiteDoesNotHideAnEarlierDelete`, expected to fail).
A backup may be of any age, so no bounded retention of tombstones covers that. Refusing each `keep` until a restored site has caught up was not tried; after the loss of all other sites, it never would.
Another tester showed that a `keep` in the cluster hides the salvaged delete of a site that had retired the others (`keepDoesNotHideTheSalvagedDeleteOfASiteThatRetiredIt`, expected to fail).
Recreating that tombstone too was not tried.
