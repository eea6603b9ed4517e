# Shifted rows were imported if their surplus cell was empty

- **Found by** an independent tester of the clients.
- **Symptom:** With R's untitled row names, or unquoted decimal commas, each row whose last column was empty was stored shifted.
- **Cause:** A surplus cell that half of the first rows had counted as a trailing separator, whatever the other rows showed.
- **Fix:** `SurplusCells` refuses the file if a record lacks or fills that cell. A regular file is read for that before the first write.
- **Unchanged:** If every row is shifted and ends with an empty cell, the file equals one with trailing separators. Refusing those would refuse ordinary files.
- **Cost:** A file with trailing separators is split twice, and needs `--skip` if only most of its records have them.
- **Tests:** `MisalignedFileTest.lastRowCanShowThatSurplusCellsAreShifted`, and `shiftOfAllRowsBeforeAnEmptyColumnWritesNoRecord`, which is expected to fail.
