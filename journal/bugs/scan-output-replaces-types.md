# `--replace` with the output of `scan` changed types

- **Found by** an independent tester of the clients.
- **Symptoms:** A counter became a register.
- **Cause:** That output shows neither types nor a selection.
- **Fix:** `--replace` rejects a row that has a context and no `_base`.
- **Cost:** None known.
- **Test:** `ImportedRowTest.outputOfScanReplacesNothing`.
