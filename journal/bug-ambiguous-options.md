# Ambiguous options gave wrong results

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** `--missing age=99,999` emptied 999 in every column. `--generate-keys week1` and `week11` both gave `week111`. `--filter 'age>=65'`
  counted 0.
- **Cause:** Each had a valid but unexpected reading.
- **Fix:** All three are refused, with the unambiguous spelling.
- **Cost:** Scripts with such arguments must change.
- **Test:** `ImportedRowTest.ambiguousOptionsAreRefused`, `OfflineCommandsTest`.
