# A site of 0.1.0 read `overwrite` as `keep`

- **Found by** an independent tester of upgrades.
- **Symptoms:** A concurrent delete left an unmarked fragment.
- **Cause:** A boolean had become a byte of flags.
- **Fix:** The newer flags also set a bit in the requirement, which older sites refuse. A new protocol version would have locked the client out of
  them altogether.
- **Cost:** `overwrite` needs an upgraded site.
- **Test:** `CurieClientTest.overwriteIsUnreadableForFirstRelease`.
