# `curie erase` said `purged` while a copy held the values

- **Found by** independent testers of the operations and of earlier fixes.
- **Symptom:** The values stayed in the files of a dropped copy, in the history of a copy that had only deleted the record, and in a copy of a copy whose source's name was reused. A running `restore-table` could also write the record after the check.
- **Cause:** The command took a copy without the record for a purged one. The catalog omitted dropped copies, and deleted their marks when the name was used again.
- **Fix:** No mark is deleted, dropped copies are listed, and only an erasure counts in a copy. The operator repeats it in each copy.
- **Rejected:** Repeating it automatically; see [erasure-destroys-unrelated-record.md](erasure-destroys-unrelated-record.md).
- **Cost:** Once a table has had a copy, each erasure needs a second command. Marks that 0.3.0 deleted are lost.
- **Test:** `CopyErasureTest`.
