# Text that a legacy encoding had damaged was imported as an edit

- **Found by** an independent tester of the clients.
- **Symptoms:** An unedited export that was saved in windows-1252 overwrote sets and padded names with `?`, and created the field `p?e?`. If a converter dropped characters or wrote `_`, `Łukasz` became `ukasz`, and `Иван` was removed.
- **Cause:** One trait covered only `?` and U+FFFD. It was tested against the parsed value, which was sorted and stripped, and titles had none.
- **Fix:** `EncodingLosses` records what 21 legacy encodings leave of each non-ASCII text and field name, with dropped and with approximated characters, and tests the raw cell. It also rejects a new `?` in place of non-ASCII characters, and text in the wrong encoding. An emptied cell is an edit only if the file shows that it is Unicode. Comparing only the ASCII characters was considered, but would reject every edit of a Cyrillic name.
- **Cost:** The digests of each loss made `_base` too long and rejected edits, so [probes](import-rejects-non-ascii-edit.md) have replaced them. For exports of 0.3.0, titles are not checked, and dropped characters only while the table has the exported value.
- **Test:** `DamagedExportTest.legacyEncodingChangesNoRecord` and `EditedCellsTest.reformattedCellIsRejected`.
