# `record.edit()` saved an edit that the caller had set back

- **Found by** an independent tester of the clients.
- **Symptoms:** Setting `closed` and then the read value `open` saved `closed`.
- **Cause:** An unchanged value was omitted before the check for overlapping paths.
- **Fix:** It is kept if it overlaps an earlier edit, so the save fails with `invalid_request`.
  `set` now [omits nothing](equal-set-dropped.md), so only `setAll` needs this rule.
- **Cost:** None known.
- **Test:** `CurieClientTest.refusesUnchangedValueAfterAnEditOfItsPath`.
