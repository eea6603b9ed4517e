# An erasure stayed `copied` although no copy had the record

- **Found by** independent testers of erasure.
- **Symptom:** Once a table had had a copy, each `curie erase` exited with 1. If the copy's name held an unrelated record with that key, only destroying it helped.
- **Cause:** Only an erasure in the copy started a purge there. An absent record proves nothing, because a deleted one leaves its values in the files.
- **Fix:** The command's status request names the source. Each node then checks that neither the record nor its history can hold copied values, and purges the key's former values like those of an erased one (`FormerValues`). It remembers that in memory until the key, or the replica, changes. So no stored or logged format changes, and a restart costs only another purge.
  - A present record is unrelated only in a later generation of the table. Creating a dropped copy again starts one if all sites have seen it empty, and each mark names its generation.
  - A record with a write of a retired site counts as copied, because a rejoin can add it to the later generation.
  - A mark says whether its `restore-table` has finished, because a running one can write a key that it has checked before the erasure.
- **Rejected:** Purging at each delete in a copy, which would slow a copy that stays in use, and miss earlier deletes. Recording the skipped keys covers only copies that follow the erasure.
- **Cost:** One more purge for each copy. If an unrelated record has the key, the paged queries of its table may get `cursor_expired`.
- **Tests:** `CopyErasureTest`, which searches all files for the values.
