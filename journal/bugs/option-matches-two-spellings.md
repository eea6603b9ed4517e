# `--missing rh=-` also dropped the value of `Rh`

- **Found by** a tester of the same fix for [`--skip`](skip-drops-another-spelling.md).
- **Symptoms:** The row `{"rh":60,"Rh":"-"}` lost `Rh`, with exit code 0. Likewise `--type` converted both, `--rename` joined two objects, and `--key` chose either.
- **Cause:** Options match any spelling of a name, and only `--skip` checked for two.
- **Fix:** All five options share the check. `--missing` may name both spellings with the same markers.
- **Cost:** To convert or rename either field, one name must be changed in the file.
- **Tests:** `RowReaderTest.optionThatMatchesTwoMembersRejectsTheRow`, `optionThatMatchesTwoColumnsRefusesTheFile` and `missingMarkerMayNameBothSpellings`.
