# A history cursor of 0.3.0 halted an upgraded node

- **Found by** an upgrade check of retries and cursors, before the release.
- **Symptom:** a regional token continued a record's history after the upgrade, and the node halted with `MalformedDataException`.
- **Cause:** the cursor's anchors had gained two hashes, but its signature was still valid.
- **Fix:** such cursors are signed under another scope. One of 0.3.0 gets `cursor_expired`, and 0.3.0 refuses a new one.
- **Cost:** a token with a `where` reads that history again.
- **Test:** `RestrictedAccessTest.historyCursorOfRelease030Expires`.
