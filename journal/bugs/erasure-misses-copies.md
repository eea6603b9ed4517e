# `curie erase` said `purged` while a copy held the values

- **Found by** independent testers of the operations and of earlier fixes.
- **Symptom:** The values stayed in the files of a dropped copy, in the history of a copy that had only deleted the record, and in a copy of a copy whose source's name was reused. A running `restore-table` could also write the record after the check.
- **Cause:** The command took a copy without the record for a purged one. The catalog omitted dropped copies, and deleted their marks when the name was used again.
- **Fix:** No mark is deleted, dropped copies are listed, and only an erasure counts in a copy. `curie erase` repeats it in each copy without the record, which then also refuses a late write. `restore-table` repeats the erasures of its source, so that a later copy leaves them complete.
- **Rejected:** Erasing a record that a copy still serves. The name may be in use for other data, and an erasure cannot be undone. Leaving all copies to the operator was built first, but made every erasure fail once any copy had existed.
- **Cost:** An erased key is unusable under the name of every former copy. Marks that 0.3.0 deleted are lost.
- **Test:** `CopyErasureTest`.
