# A Python client that used two sites stalled throughout a split

- **Found by** a comparison of the Python client with the Java client's bugs.
- **Symptoms:** Each get after a write with the caller's key waited for 3 s.
- **Cause:** Each write gave a new version to await.
- **Fix:** After `changes_missing`, only a background probe waits, until that site has caught up. Newer versions are reported meanwhile.
- **Cost:** One request every few seconds during a split.
- **Test:** `test_requests_await_no_further_versions_until_the_split_ends`.
