# An import rejected the removal of non-ASCII characters from a UTF-8 export

- **Found by** an independent tester of import and export.
- **Symptoms:** Edits such as `José` to `Jose` were rejected as an encoding's loss. 0.3.0 accepted them. With several hundred fields that are not ASCII, `_base` exceeded a spreadsheet's cell.
- **Cause:** Nothing in a row showed whether its file had been in a legacy encoding. `_base` had a digest for each possible loss of each name and value instead.
- **Fix:** `_base` ends with two probes, for the values and the names. Each is a few characters that exactly those legacy encodings can hold that can hold the texts, and has a digest. An intact probe refutes a loss, and a damaged one replaces the digests of the losses.
- **Failed attempts:** Unedited cells of the row are evidence only if they have the lost characters; they still serve for exports of 0.3.0. A byte order mark, an edited cell or another row may have been added after a lossy save. One fixed character as the probe would make a strict conversion of `José` to Windows-1252 fail, and the row's own characters would disclose a removed column.
- **Cost:** A probe discloses which encodings can hold its row. A damaged column that is pasted into an intact export passes as edits, unless it has replacement characters or is garbled.
- **Tests:** `EditedCellsTest.removalOfTheOnlyAccentOfARowIsKept`, `baseOfManyChineseFieldsFitsInTheCellOfASpreadsheet` and `encodingChangesTheBaseExactlyIfItChangesTheText`. The tests of damaged cells now pass `_base` through the lossy encoding too, as a saved file does.
