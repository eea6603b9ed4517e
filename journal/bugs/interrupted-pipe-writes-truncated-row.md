# An interrupted pipe wrote a truncated row

- **Found by** an independent tester of the clients.
- **Symptoms:** After Ctrl-C, the producer's incomplete last line was stored.
- **Cause:** The stop was checked only before a blocking read, and the end of a pipe counted as the end of a row.
- **Fix:** A row that arrives after the stop is dropped. That alone missed a pipe that ended before the signal was handled, so a pipe's last CSV row
  is also rejected unless it has a line end. A truncated JSON object was always invalid. Waiting for the signal would miss a producer that fails by itself.
- **Cost:** A complete CSV file without a final line end has its last row rejected if it is piped. Name the file, or redirect it with `<`.
- **Tests:** `TransferTest.interruptedPipeWritesNoTruncatedRow`, `UneditedValuesTest.pipeThatEndsInsideARowChangesNoValue`.
