# `--generate-keys` refused rows that were rejected for a missing key

- **Found by** a tester of the fix for [reused generated keys](bug-corrected-rejects-reuse-generated-keys.md), which caused it.
- **Symptoms:** A row's error advised `--generate-keys`. With that option, the import asked for a `_key` that the row never had.
- **Cause:** Every rejected row without `_key` counted as having lost it.
- **Fix:** A row whose `_error` says that its key is missing gets a generated one. A JSON row that is rejected again keeps its `_key` even in an import
  without `--generate-keys`, so that such an error never hides an earlier generated key.
- **Cost:** A CSV file without `_key` is rejected row by row instead of as a whole.
- **Open:** A row that an import with `--key` rejected for another cause, such as a duplicate key, needs another file name to get a generated key.
  Its file equals one of generated keys whose `_key` was removed, and numbering that one overwrites other records.
- **Tests:** `ReimportedFileTest.rowRejectedForAMissingKeyGetsAGeneratedKey` and `savedKeySurvivesAnImportWithoutGeneratedKeys`.
  `rowRejectedForADuplicateKeyGetsAGeneratedKey` is expected to fail.
