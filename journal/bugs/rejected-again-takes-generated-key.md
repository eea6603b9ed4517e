# A row that was rejected three times took another row's generated key

- **Found by** an independent tester of the import fixes, who also wrote the fix.
- **Symptom:** importing rejected JSON Lines alternately with `--key` and `--generate-keys` merged two rows into one record, with exit code 0.
- **Cause:** an unparsable line saved no key, so a [later missing key](keyless-rejects-refused.md) let it be numbered from 1 again.
- **Fix:** such a line saves an empty `_key`, as in CSV, and gets no generated key.
- **Cost:** the user must give that row a key.
- **Test:** `ReimportedFileTest.rowRejectedThreeTimesTakesNoOtherRowsGeneratedKey`.
