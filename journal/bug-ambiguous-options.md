# Ambiguous options gave wrong results

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** `--missing age=99,999` emptied 999 in every column. `--generate-keys week1` and `week11` both gave `week111`. `--filter 'age>=65'`
  counted 0.
- **Cause:** Each had a valid but unexpected reading.
- **Fix:** The first and the last are refused, with the unambiguous spelling. A key prefix is refused only if the table shows that the file's keys belong to
  another prefix. No row has the number 0, so `week111` without `week110` and `week120` is hardly from `week1`; and beside the last ten keys of `week1` before it, it may not be from `week11`.
- **Failed attempt:** Refusing each prefix that ends with a digit broke imports that the release accepts, as a tester of the fix found. Probing single keys missed appended rows and deleted records, as another showed.
- **Cost:** Scripts with such arguments must change. An import with generated keys first reads up to 100,000 of them. Records do not name their prefix, so the check can refuse a repeated import with a prefix that ends with a digit. It misses a collision after ten consecutive deletes, between simultaneous imports, beyond row 999 of a pipe, and if the file of `week` grows after `week1` was imported. Such rows are then treated like any with an existing key.
- **Test:** `ImportedRowTest.ambiguousOptionsAreRefused`, `keyPrefixIsRefusedOnlyIfItsKeysBelongToAnother`, `OfflineCommandsTest`.
