# An unreadable file stopped its node at every start

- **Found by** an independent tester of suspected bugs.
- **Symptom:** With EIO from a log segment, the node exited at each start and was never refilled. By the code, a store file did the same.
- **Cause:** Only wrong content counted as damage.
- **First fix:** An unreadable block of the log read as invalid sectors, and a failed read of the store counted as corruption.
- **Wrong guess:** A transient read error was thought to cost only a refill. On shared storage it reaches all nodes at once, and emptied two of them. The fix also missed the end marks and owner files.
- **Fix:** [One rule for all files](../damaged-files.md).
- **Test:** `ShardOpenerTest`, `DamagedSiteTest`.
