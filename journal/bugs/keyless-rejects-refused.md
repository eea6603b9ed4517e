# `--generate-keys` refused rows that were rejected for a missing key

- **Found by** a tester of the fix for [reused generated keys](corrected-rejects-reuse-generated-keys.md), which caused it.
- **Symptoms:** A row's error advised `--generate-keys`. With that option, the import asked for a `_key` that the row never had.
- **Cause:** Every rejected row without `_key` counted as having lost it.
- **Fix:** An import ends the `_error` of each row that never had a generated key with `[no generated key]`, and such a row gets one. A JSON row that is rejected again keeps its `_key` even in an import
  without `--generate-keys`, so that such an error never hides an earlier generated key.
- **Cost:** A CSV file without `_key` is rejected row by row instead of as a whole.
- **First attempt:** Only the error for a missing key allowed it. A row that was rejected for another cause, such as a duplicate key, then looked like one whose `_key` was removed.
- **Tests:** `ReimportedFileTest.rowRejectedForAMissingKeyGetsAGeneratedKey`, `savedKeySurvivesAnImportWithoutGeneratedKeys` and
  `rowRejectedForADuplicateKeyGetsAGeneratedKey`.
