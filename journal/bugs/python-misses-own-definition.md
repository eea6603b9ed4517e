# A Python client could not use the table that it had created

- **Found by** an independent tester of the clients.
- **Symptoms:** During a drain, the next write got `unknown_table`.
- **Cause:** Definitions went to the first site, and other requests to the current one.
- **Fix:** Definitions go to the current site, as in Java.
- **Cost:** None known.
- **Test:** `test_definitions_go_to_the_current_site`.
