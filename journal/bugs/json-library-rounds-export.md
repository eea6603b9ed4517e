# An export that pandas had saved as JSON Lines rounded its numbers

- **Found by** an independent tester of the clients.
- **Symptom:** 0.010213888065407066 became 0.0102138881 without an edit, and hid a later correction.
- **Cause:** `to_json` keeps 10 decimals, and JSON Lines had no check of conversions.
- **Fix:** The check of [rounded columns](rounded-column-imported-as-edits.md) also reads JSON Lines. It has no digests there, so it compares with the records that still have the export's state tag.
- **Unchanged:** It misses numbers in arrays and sets, a copy to another table, and a file whose rounded records have all changed.
- **Cost:** An export in JSON Lines is parsed twice, and up to 500 records are read for each field with four or more decimals.
- **Test:** `RoundedColumnTest.jsonLinesThatALibraryHasRoundedIsRefused`.
