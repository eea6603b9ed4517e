# A rejoin marks a kept record that nobody deleted again

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** One site unset the last field of a marked record. Another was rolled back to before that, and kept the record. The rejoin marked it, unlike a heal.
- **Cause:** The unset's tombstone was pruned, and a rejoin [assumes a delete](rejoined-keep-hides-delete.md) for a kept record that the cluster lacks.
- **No fix:** After pruning, the unset and a delete leave the same empty record and vector, and the salvage is the same. A disk image may be of any age, so only permanent tombstones
  could tell them apart. The mark loses nothing, whereas its absence would hide a delete. Keep the record again.
- **Test:** `KeepTest.rejoinMarksAKeptRecordThatMayHaveBeenDeleted` checks this documented limit. [A tombstone for every delete](../tombstones.md) does not lift it, because those are pruned too.
