# Rebuilt sites never connected if they had replaced all their first nodes

- **Found by** an independent tester of the operator's tools.
- **Symptom:** after a change of the shard count, the link stayed `down`.
- **Cause:** `site rebuild` updated only the site's own nodes in its files, and empty disks had forgotten the other's.
- **Fix:** it lists the present nodes of all sites.
- **Cost:** none.
- **Test:** `NodeConfigTest.rebuiltSiteListsThePresentNodesOfOtherSites`.
