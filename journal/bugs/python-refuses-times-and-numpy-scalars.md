# Python could not write a time or a NumPy boolean

- **Found by** an independent tester of the clients.
- **Symptoms:** Both raised `TypeError`, but a `timedelta64` was stored without its unit.
- **Cause:** The encoder knew only dates and integers.
- **Fix:** It converts times and NumPy's booleans, floats and dates, and refuses `timedelta64`.
- **Cost:** None known.
- **Test:** `test_times_and_numpy_scalars_are_encoded`, `test_numpy_scalars_without_a_json_form_are_refused`.
