# `--missing NA` dropped the name Na

- **Found by** a second independent tester of the clients.
- **Symptoms:** The records had no name.
- **Cause:** Markers ignored letter case.
- **Fix:** a capitalized word of up to four letters must match exactly. Requiring that of all words silently stored `Unknown` for `--missing unknown`.
- **Cost:** `None` and the like need their own option.
- **Test:** `RowReaderTest.missingMarkerMatchesNoName`.
