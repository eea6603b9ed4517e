# A salvage silently dropped the writes after a gap in a log

- **Found by** an independent tester of the damaged disks, in the code.
- **Symptom:** the only surviving node had one corrupt frame. `salvage` and `rejoin` exited with 0, and the partition's later writes were gone, although they were on that disk.
- **Cause:** a stopped replica deleted its detached entries, and did not count as damaged.
- **Fix:** it evaluates those writes apart from its state. `salvage` saves their records as an *estimate*, which `restore-table` copies. `rejoin` lists them and exits with 1.
- **Regressions:** a tester of the fix exhausted the heap with small writes to large records, so each page is now evaluated when it is read. Conditional writes were dropped, because their contexts
  name the true dots; they are now [translated](estimate-delete-removes-later-write.md). And a shard now keeps the entries after a gap that no summary covers.
- **Cost:** the stopped node holds those writes in its heap. The manifest has a new member.
- **Test:** `SalvageAfterGapTest`, `BackupWriterTest.writesAfterAGapAreSavedAndListedByTheRejoin`.

No merge can be exact. If the lost entry created a record, a later write with `require: absent` was refused; if it wrote another key, that write was acknowledged. The surviving bytes are the same.
Nor is it known whether the lost entry took a dot, so an increment after it cannot be matched with those that other sites already have.

Another tester found that an `ETag` counted as current twice, which is fixed.
