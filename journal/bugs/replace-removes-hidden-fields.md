# `import --replace` removed the fields that were hidden from the exporting token

- **Found by** an independent tester of the connectors.
- **Symptoms:** An operator imported a clinic's unedited export with `--replace`, and each record lost its hidden fields.
- **Cause:** `_base` recorded only `--fields`, so a hidden field counted as exported and absent.
- **Fix:** The status reports `token_hidden_fields` for a table, and each row's `_base` has a digest of them. An import treats them like unselected fields.
- **Cost:** Six bytes a row for each hidden field, and six more. A token learns the names of its hidden fields, which it could already test with an update. Exports of 0.3.0 lack the digests, and must be repeated.
- **Test:** `DamagedExportTest.replaceKeepsFieldsThatWereHiddenFromTheExport`.
