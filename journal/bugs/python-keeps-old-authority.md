# Python clients failed after a rotation of the authority

- **Found by** a comparison of the Python client with the Java client's bugs.
- **Symptoms:** Each new connection failed its handshake.
- **Cause:** `ca_file` was read once.
- **Fix:** Each new connection reads it, and keeps the last valid content.
- **Cost:** One small file read for each connection.
- **Test:** `test_client_trusts_an_authority_that_replaced_its_file`.
