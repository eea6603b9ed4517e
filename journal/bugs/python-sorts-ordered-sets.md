# The Python client sorted `dict.keys()`, and refused a form with a nested set

- **Found by** an independent tester of the clients.
- **Symptoms:** `dict.keys()` was stored in sorted order, and `Update(form=...)` with a `set` inside an object got `invalid_request`. Both worked in 0.3.0.
- **Cause:** Every `collections.abc.Set` was sorted, although some have an order. The form's `types` named nested members, which a site refuses.
- **Fix:** Only `set` and `frozenset` are sorted, and only the form's own members get a type.
- **Cost:** None.
- **Test:** `test_keys_of_a_dict_keep_their_order`, `test_nested_set_in_a_form_edits_the_stored_set`. The test of the sorted order used `dict.keys()` as its set, and now compares real sets with the expected bytes.
