# A busy Java client lost its snapshot in a drain

- **Found by** an independent tester of the clients.
- **Symptoms:** A snapshot's read went to the new site, and got `snapshot_expired`.
- **Cause:** The client kept the sites of snapshots and cursors in one bounded map, so 16,384 pages displaced a snapshot.
- **Fix:** Snapshots have a map of their own, in which each read renews the entry.
- **Cost:** None known.
- **Test:** `CursorSitesTest`.
