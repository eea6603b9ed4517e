# An import rejected the removal of non-ASCII characters from a UTF-8 export

- **Found by** an independent tester of import and export.
- **Symptoms:** Edits such as `José` to `Jose` were rejected as an encoding's loss. 0.3.0 accepted them.
- **Cause:** The check looked only at the edited cell.
- **Fix:** The edit is accepted if unedited cells of the row have each character that it has lost. Without that evidence it is still rejected: a byte order mark, an edited cell or another row may have been added after a lossy save, and accepting a loss is worse than rejecting an edit.
- **Cost:** None.
- **Test:** `EditedCellsTest.removalOfCharactersThatAnUneditedCellHasIsKept`, `otherOrEditedCharactersDoNotExcuseALoss`.
