# A rejoined `keep` hid a concurrent delete

- **Found by** an independent tester of the operator's tools.
- **Symptom:** the record had lost its fields, but was neither marked nor in the conflict list. A heal marked it.
- **Cause:** the delete's tombstone was pruned once the rebuilt site had seen it, although its former incarnation's writes were still to come.
- **Fix:** tombstones stay until every former incarnation is retired. If the salvaged one is retired already, the rejoin adds a tombstone to each kept record that the cluster lacks.
- **Cost:** such tombstones stay until `site retire` or `site rejoin`. After a retirement, a record may be marked although its `keep` had seen every delete; keep it again.
- **Test:** `RecoveredKeepTest.salvagedKeepDoesNotHideAConcurrentDelete`.

Tombstones were also missing in a [restored site](restored-keep-hides-delete.md) and in a [salvage](keep-hides-salvaged-delete.md).
