# A Python client never returned once its failover site had been rebuilt

- **Found by** an independent tester of the clients, before the release.
- **Symptom:** after a later outage, a client that only read stayed in the failover site.
- **Cause:** its return waited for its last write there, whose version no site has after a rebuild.
- **Fix:** a move to a failover site forgets that site's versions that were already reported as missing.
- **Cost:** none.
- **Test:** `test_client_returns_although_a_reported_version_stays_missing`.
