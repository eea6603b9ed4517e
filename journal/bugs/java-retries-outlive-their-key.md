# The Java client could retry where its idempotency key was unknown

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** A definition with the caller's key went to a failover site. A write could be retried after a suspension of the machine, when the site had forgotten its key;
  that was not run on a real machine.
- **Cause:** Only record writes were checked for a caller's key, and `System.nanoTime` stops during a suspension.
- **Fix:** Such a definition stays in the first site. A write also expires after 9 minutes of wall time.
- **Cost:** A clock that jumps that far ends the writes in flight, with `outcome_unknown`.
- **Test:** `FailoverTest.definitionWithCallerKeyStaysInFirstSite`, `CurieClientTest.writeExpiresDuringASuspensionOfTheMachine`.
