# The console's writes had no idempotency key

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** Not reproduced: a browser's own retry could report an applied write as refused.
- **Cause:** The header was missing.
- **Fix:** Each write has a random key.
- **Cost:** None known.
- **Test:** `console.test.js`.
