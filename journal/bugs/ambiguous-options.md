# Ambiguous options gave wrong results

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** `--missing age=99,999` emptied 999 in every column. `--generate-keys week1` and `week11` both gave `week111`. `--filter 'age>=65'`
  counted 0.
- **Cause:** Each had a valid but unexpected reading.
- **Fix:** All three are refused, with the unambiguous spelling. If no prefix ends with a digit, a key's trailing digits are its row number and the rest is its
  prefix. So two prefixes share no key, whatever the table holds and whichever imports run at once.
- **Failed attempts:** Release 480df3e4 accepts a final digit, so three versions (fe6f5829, c578b8f1, d39efda1) accepted it too, and inferred collisions from the table's keys.
  Testers broke each with deletes, appended rows or long pipes, and the last also refused a repeated import whose row 10 was absent. No inference can work: 20 rows of `lab`
  and 5 of `lab2` give the same table as 25 rows of `lab`.
- **Cost:** Scripts with such arguments must change. For the same reason, nothing can recognize the records that 480df3e4 wrote under `lab2`, so an import with `lab` rejects the rows that
  [meet them](generated-keys-merge-rows.md). Their rejected rows keep their keys under any prefix; their file needs a key column to be imported again.
- **Test:** `ImportedRowTest.ambiguousOptionsAreRefused`, `keyPrefixThatEndsWithADigitWritesNothing`, `grownFileChangesNoRecordOfAnotherKeyPrefix`,
  `pipeChangesNoRecordOfALongerKeyPrefix`, `importFillsAnAbsentTenthRow`, `OfflineCommandsTest`.
