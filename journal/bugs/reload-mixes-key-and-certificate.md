# A reload during a rotation broke clients' TLS handshakes

- **Found by** one failure of `KeyRotationTest` on a busy machine.
- **Symptom:** just after a reload, a client got the alert `internal_error`.
- **Cause:** a node read its certificate and key once for clients and once for peers, and checked only the second pair. The first could mix an old and a new file.
  That this caused the test's failure is inferred.
- **Fix:** both use one read.
- **Cost:** none.
- **Test:** `CertificateRaceTest`.
