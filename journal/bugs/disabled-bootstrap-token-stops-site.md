# The disabled bootstrap token stopped a site through an empty node

- **Found by** an independent tester of the fixes of access control and indexes, before their release.
- **Symptom:** `salvage.stop` succeeded in the 0.2 s between that node's first layout and its first catalog.
- **Cause:** a salvage needs no quorum, so it was [exempt from the check](bootstrap-token-returns-on-empty-disk.md).
- **Fix:** a node without a stored catalog refuses a salvage with that token. One with a copy relies on it only after a read of the current catalog has failed.
- **Cost:** the first request of a salvage can wait 4 s. A node whose image predates the disabling still accepts a salvage while it gets no catalog.
- **Test:** `GatewayTest.bootstrapTokenStopsASiteOnlyIfTheCatalogOrItsStoredCopyAllowsIt`.
