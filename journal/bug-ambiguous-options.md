# Ambiguous options gave wrong results

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** `--missing age=99,999` emptied 999 in every column. `--generate-keys week1` and `week11` both gave `week111`. `--filter 'age>=65'`
  counted 0.
- **Cause:** Each had a valid but unexpected reading.
- **Fix:** The first and the last are refused, with the unambiguous spelling. Records do not name their key's prefix, so one that ends with a digit only creates
  records: a row that would change one is rejected. An import is also refused at its start if the table's keys show another prefix. No row has the number 0, so `week110` is
  not from `week11`, and `week11` without `week10` and `week20` is hardly from `week`.
- **Failed attempts:** Refusing each prefix that ends with a digit broke imports that the release accepts. Inferring collisions from the keys alone let `--overwrite`
  replace other patients' records after deletes or appended rows. Testers of the fixes found both.
- **Cost:** Scripts with such arguments must change. Corrections under a prefix that ends with a digit take a second import, of the rejected rows. An import with generated keys first reads up to 100,000
  of them, or 1,000 for a pipe; a prefix without a final digit is protected only by that check. It also refuses a repeated file whose last tenth row has no record; skipping it for plain imports let them hide the other prefix.
- **Test:** `ImportedRowTest.ambiguousOptionsAreRefused`, `keyPrefixIsRefusedOnlyIfItsKeysBelongToAnother`, `grownFileChangesNoRecordOfAnotherKeyPrefix`, `OfflineCommandsTest`.
