# `--missing NA` dropped the name Na

- **Found by** a second independent tester of the clients.
- **Symptoms:** The records had no name.
- **Cause:** Markers ignored letter case.
- **Fix:** A marker that is a word must match exactly.
- **Cost:** Each spelling needs its own option.
- **Test:** `RowReaderTest.missingMarkerMatchesNoName`.
