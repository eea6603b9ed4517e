# The Python example missed its own write without a warning

- **Found by** a second independent tester of the clients.
- **Symptoms:** After a failover it read the old status.
- **Cause:** An older read replaced the write's version.
- **Fix:** It keeps each site's newest version and that of its last write.
- **Cost:** None known.
- **Test:** `ExamplesTest.pythonSessionKeepsItsWriteAfterAnOlderRead`.
