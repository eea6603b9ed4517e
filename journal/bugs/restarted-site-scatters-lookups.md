# After a restart of a large site, each lookup asked a third of it

- **Found by** the runs of [5 x 40 nodes](../five-sites-of-40.md), and an independent tester whose nine nodes served almost nothing for 50 s after a restart under load.
- **Cause.** Only lookups built the term directories, and a restart made the gateways forget which indexes are selective. So waiting did not help, and the first load scattered.
  That load then [collapsed the site](overload-collapses-site.md), which delayed the scans.
- **Fix.** A shard stores the index prefixes that its directory was asked about in the last week. After a start it scans them by itself, and its gateway routes them at once.
- **Rejected.** Scanning every selective index would also cover a first bulk load. But an index of timestamps that nobody looks up would saturate the filter.
- **Cost.** A new row in the store's metadata, which is written and checkpointed once a day for each prefix. A restarted node scans even if no lookup follows.
  A prefix that was never looked up, or whose sources' logs have overflowed between two lookups, is still scanned on demand.
- **Tests.** `TermDirectoryTest.lookupsAfterARestartOfAllNodesAskFewShards`, `restoredDirectoryFindsLaterWrites` and `restartScansNoDroppedIndex`.
