# A converted cell hid a newer edit

- **Found by** an independent tester of the clients.
- **Symptoms:** `2134` was displayed instead of the corrected postcode, and a removed field returned.
- **Cause:** The cell was compared with the stored value, not the exported one.
- **Fix:** The baseline has keyed digests of each value's form.
- **Cost:** `_base` grows by 16 characters for each date, decimal or other text with a digit.
- **Test:** `EditedCellsTest.reformattedCellIsRejected`.
