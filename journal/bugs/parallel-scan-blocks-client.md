# `ParallelScan.next()` in a callback hung the client

- **Found by** an independent tester of the clients.
- **Symptoms:** No request completed any more.
- **Cause:** It waited on the I/O thread.
- **Fix:** It throws there, like other synchronous calls.
- **Cost:** The check now also covers another client's I/O thread.
- **Test:** `CurieClientTest.refusesParallelScanInCallback`.
