# URLs of two sites in one list applied writes twice

- **Found by** an independent tester who followed leads from the code.
- **Symptoms:** A counter exceeded its acknowledged increments.
- **Cause:** A retry could go to any seed.
- **Fix:** A seed gets calls only after it has named the same site as the first one.
- **Cost:** One more round trip for a connection to a seed that is no known member.
- **Test:** `FailoverTest.neverResendsWriteToSeedOfAnotherSite`.
