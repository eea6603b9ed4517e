# A client that used two sites failed throughout a split

- **Found by** an independent tester of the clients.
- **Symptoms:** One write per second with the caller's key made all other requests fail. With a short timeout those writes failed too.
- **Cause:** Each write gave a new version, which requests to the other site awaited.
- **Fix:** After `CHANGES_MISSING`, only a background probe waits, until that site has caught up. Newer versions are reported meanwhile.
- **Cost:** One request every few seconds during a split. The event can come for about a second after the heal.
- **Test:** `FailoverTest.awaitsNoFurtherVersionsUntilTheSplitEnds`.
