# A set in `Update(form=...)` became a register

- **Found by** an independent tester of the clients.
- **Symptoms:** Two users' symptoms conflicted, and a later `add` got `type_mismatch`.
- **Cause:** Only `save_form` derived `types` from its inputs.
- **Fix:** `encode_write` derives them for every write.
- **Cost:** None known.
- **Test:** `test_set_in_the_form_of_an_update_creates_a_set`.
