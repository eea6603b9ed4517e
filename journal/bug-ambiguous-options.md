# Ambiguous options gave wrong results

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** `--missing age=99,999` emptied 999 in every column. `--generate-keys week1` and `week11` both gave `week111`. `--filter 'age>=65'`
  counted 0.
- **Cause:** Each had a valid but unexpected reading.
- **Fix:** The first and the last are refused, with the unambiguous spelling. A key prefix is refused only if the table shows that the file's keys belong to
  another prefix. No row has the number 0, so `week110` shows that `week1` has reached the keys of `week11`; and `week111` without `week11` to `week19` is not from `week1`.
- **Failed attempt:** Refusing each prefix that ends with a digit broke imports that the release accepts, as a tester of the fix found.
- **Cost:** Scripts with such arguments must change. An import with generated keys first reads up to 10,000 absent keys. If the probed records were deleted, or both imports run at once, only the usual check of existing records remains.
- **Test:** `ImportedRowTest.ambiguousOptionsAreRefused`, `keyPrefixIsRefusedOnlyIfItsKeysBelongToAnother`, `OfflineCommandsTest`.
