# An empty data frame had no columns

- **Found by** an independent tester of the clients.
- **Symptoms:** A report raised `KeyError` for an area without cases.
- **Cause:** The columns came from the rows.
- **Fix:** An empty frame gets the fixed columns.
- **Cost:** None known.
- **Test:** `test_empty_data_frames_have_their_fixed_columns`.
