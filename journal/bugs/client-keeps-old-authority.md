# Java clients failed after a rotation of the authority

- **Found by** an independent tester of upgrades.
- **Symptoms:** Handshakes failed at the nodes' next restart.
- **Cause:** `ca.pem` was read once.
- **Fix:** Each new connection reads it, and keeps the last readable content.
- **Cost:** One small file read on the I/O thread for each connection.
- **Test:** `TlsTest.trustsAuthorityThatReplacedTheConfiguredOne`.
