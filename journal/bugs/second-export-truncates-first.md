# A second export truncated the first one's file

- **Found by** a second independent tester of the clients.
- **Symptoms:** The first succeeded with an empty file.
- **Cause:** Both used `FILE.partial`.
- **Fix:** An export locks `FILE.lock`.
- **Cost:** None known.
- **Test:** `TransferTest.secondExportToOneFileIsRefused`.
