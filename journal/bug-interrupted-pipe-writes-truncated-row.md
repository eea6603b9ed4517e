# An interrupted pipe wrote a truncated row

- **Found by** an independent tester of the clients.
- **Symptoms:** After Ctrl-C, the producer's incomplete last line was stored.
- **Cause:** The stop was checked only before a blocking read.
- **Fix:** A row that arrives after the stop is dropped.
- **Cost:** None. A pipe that ends before the signal is handled still looks like a file without a final line end.
- **Test:** `TransferTest.interruptedPipeWritesNoTruncatedRow`.
