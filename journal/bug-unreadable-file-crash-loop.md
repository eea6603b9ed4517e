# An unreadable file stopped its node at every start

- **Found by** an independent tester of suspected bugs.
- **Symptom:** With EIO from a log segment, the node exited at each start and was never refilled. By the code, a store file did the same.
- **Cause:** Only wrong content counted as damage.
- **Fix:** An unreadable block of the log reads as invalid sectors. A failed read of the store counts as corruption.
- **Cost:** A transient read error also causes a refill.
- **Test:** `FileDiskTest.unreadableBlockBecomesInvalidSectors`, `RocksErrorsTest`.
