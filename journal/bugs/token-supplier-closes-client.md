# One exception of `tokenSupplier` closed the Java client

- **Found by** an independent tester of the clients.
- **Symptoms:** The calling thread hung, and every later request failed with `client is closed`.
- **Cause:** The supplier ran on the I/O thread without a handler.
- **Fix:** While it throws or returns null, the client logs that and uses the last token. Without one, requests get `unauthenticated`.
- **Rejected:** Failing the attempt. Probes and reconnections call the supplier too, and the last token is usually still valid.
- **Cost:** None known.
- **Test:** `TokenSupplierTest`.
