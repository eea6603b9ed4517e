# A slow node made an administrative request fail

- **Found by** a test run on a saturated machine.
- **Symptoms:** `CurieClientTest.pipelinesSmallAndLargeFrames` got `outcome_unknown` after 576 ms.
- **Cause:** The node timeout closed the connection, also under requests that cannot be repeated. A large write could likewise never succeed, because
  each probe waited behind it.
- **Fix:** Such a connection gives up its other calls, and stays open for those until their deadlines. A large call's node timeout grows with each
  retry.
- **Cost:** An administrative change on a dead machine fails only at the request timeout.
- **Test:** `RetryTest.waitsForAdministrativeOperationOnPausedNode`, `RetryTest.largeWriteSucceedsAlthoughItDelaysEachProbe`.
