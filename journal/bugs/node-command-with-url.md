# Node commands with `--url` edited the first site's files

- **Found by** an independent tester of the operator's tools.
- **Symptom:** `node remove 2 --url` with a URL of the second site dropped the first site's node 2 from `cluster.json`, and rotations then skipped that node.
- **Cause:** `add`, `replace`, `remove` and `renew-certificate` took the site from `--site`, which cannot be combined with `--url` and defaults to 0.
- **Fix:** with `--url`, they read the site's name from its status, at the cost of one request.
- **Test:** `SiteCommandsTest.addedSiteSyncsWhileTheOthersServe`.
