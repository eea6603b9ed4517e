# A Python form rewrote an unedited number

- **Found by** an independent tester of the clients.
- **Symptoms:** Saving a record with a long decimal stored its nearest float, over another user's correction.
- **Cause:** Fractions were parsed as floats, and the site took the rounded text for an edit. Likewise, a name from `fields` with a literal dot was sent as a nested path.
- **Fix:** A float that would change its number keeps the stored text, and is written as that. `save_form` also restores it for an equal plain float, and escapes the names of `fields`.
- **Rejected:** Dropping the inputs that equal the read. That misses a number beside an edited one in a list, and `Update(form=...)`.
- **Cost:** Bodies are converted in Python before the `json` module encodes them, which takes more of the client's CPU.
- **Test:** `test_unchanged_form_writes_nothing`, over seeded random values.
