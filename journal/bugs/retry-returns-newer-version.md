# A retry returned a newer version than the first result

- **Found by:** an independent tester of the data model.
- **Cause:** The version was taken from the partition when the reply was sent.
- **Fix:** The idempotency record of a named key stores the epochs and the tip of its write. A serial key's does not: the Java client and the nodes
  repeat such a write only if they have no first result.
- **Cost:** About 50 bytes per such write with five sites, by calculation, for up to 21 minutes. Records of earlier releases have no version.
- **Test:** `RetriedWriteTest.retryReturnsTheFirstVersion`.
