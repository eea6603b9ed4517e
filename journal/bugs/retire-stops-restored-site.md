# `site retire` stopped the replication of a site that was restored behind a cut

- **Found by** an independent tester of the operator's tools.
- **Symptom:** the operator followed the steps of a rebuild. At the heal the site became `rolled_back`.
- **Cause:** the command never asked the named site. It retired the whole site, so the others closed the old incarnation without the restored writes.
- **Fix:** it asks that site, and retires only the former incarnations if a new one runs. A tester's second run still retired that one; it is now refused.
- **Cost:** a named site that accepts connections but does not answer delays the command by `--timeout`.
- **Test:** `SiteRetirementTest.siteThatWasRebuiltBehindACutIsNotRetiredItself`.
