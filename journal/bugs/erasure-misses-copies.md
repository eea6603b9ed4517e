# `curie erase` said `purged` while a copy held the values

- **Found by** independent testers of the operations and of earlier fixes.
- **Symptom:** The values stayed in the files of a dropped copy, in the history of a copy that had only deleted the record, and in a copy of a copy whose source's name was reused.
- **Cause:** The command took a copy without the record for a purged one. The catalog omitted dropped copies, and deleted their marks when the name was used again.
- **Fix:** No mark is deleted, dropped copies are listed, and only an erasure counts in a copy. `restore-table` repeats the erasures of its source, so that a later copy leaves them complete.
- **Rejected:** Erasing the key in all copies automatically. A reused name may hold an unrelated record of that key, also in a site that is cut off, and an erasure cannot be undone.
- **Cost:** Each erasure must be repeated in every former copy, even in one that never had the key. Marks that 0.3.0 deleted are lost.
- **Test:** `CopyErasureTest`.
