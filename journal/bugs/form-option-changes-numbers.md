# `--form` stored 40 as `4E+1`

- **Found by** an independent tester of the clients.
- **Symptoms:** Numbers lost their trailing zeros.
- **Cause:** Jackson's `valueToTree` strips them by default.
- **Fix:** That feature is off, and parsed trees are not converted.
- **Cost:** None known.
- **Test:** `ApiClientTest.parameterKeepsTheTextOfNumbers`.
