# The command of 0.3.0 removed the hidden fields that an export of 0.3.1 had recorded

- **Found by** an independent tester of the clients.
- **Symptoms:** A token with hidden fields exported with 0.3.1. `import --replace` of 0.3.0 removed those fields from every record, and exited with 0.
- **Cause:** The hidden fields were further digests in the old layout of `_base`, which 0.3.0 ignores.
- **Fix:** A `_base` with hidden fields starts with `d` instead of `c`, so 0.3.0 rejects its row.
- **Cost:** The command of 0.3.0 imports no row of such an export, also without `--replace`.
- **Test:** `ExportBaseTest.onlyABaseWithoutHiddenFieldsHasThePrefixOfRelease030`.
