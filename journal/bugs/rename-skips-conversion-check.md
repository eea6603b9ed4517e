# `--rename` turned off the check of converted cells

- **Found by** an independent tester of the clients.
- **Symptoms:** `02134` was stored as `2134` under its new name, and `--replace` removed the correct value.
- **Cause:** The digests are keyed by the exported path, but were looked up under the new one.
- **Fix:** Each row carries the exported path of its renamed fields, also those in `_extra`.
- **Cost:** None.
- **Test:** `DamagedExportTest.renamedColumnIsChecked`.
