# The disabled bootstrap token stopped a site through an empty node

- **Found by** an independent tester of the fixes of access control and indexes, before their release.
- **Symptom:** `salvage.stop` succeeded in the 0.2 s between that node's first layout and its first catalog.
- **Cause:** a salvage needs no quorum, so it was [exempt from the check](bootstrap-token-returns-on-empty-disk.md).
- **Fix:** a node accepts a salvage with that token only once it has a layout, and has then read the catalog or failed to. A first attempt refused every node without a stored catalog. An independent tester showed that this made 5 of 6 salvages of a site with two empty disks fail, because the command picked an empty node.
- **Cost:** the first request of a salvage can wait 4 s. A node with an empty or older disk still accepts a salvage while it can get no catalog.
- **Test:** `GatewayTest.bootstrapTokenStopsASiteOnlyIfTheCatalogOrItsStoredCopyAllowsIt`.
