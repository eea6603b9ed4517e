# A purge on a full disk filled the freed space with copies

- **Found by** an independent tester of earlier fixes.
- **Symptom:** After 290 MiB had been freed, a node held five surplus copies of a value file and stayed `disk_full`.
- **Cause:** Each retry copied the file again, although RocksDB still refused writes, and kept the copy.
- **Fix:** A collection first checks that RocksDB accepts a write. It deletes its output if no row points to it, and any failure causes a new sampling.
- **Test:** `ValueFilesTest.collectionThatRocksDbRefusesLeavesNoCopy`.
