# A context's `site_behind` discarded a Python client's versions

- **Found by** a comparison of the Python client with the Java client's bugs.
- **Symptoms:** The client reported `changes_missing` falsely, and stopped waiting for its own write.
- **Cause:** Every `site_behind` was blamed on the awaited versions.
- **Fix:** They are blamed only if the error does not repeat without them.
- **Cost:** Such a write waits twice in each attempt.
- **Test:** `test_context_that_a_site_lacks_discards_no_versions`.
