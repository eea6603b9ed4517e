# A node accepted a revoked token after a short pause

- **Found by** an independent tester of the core.
- **Symptom.** A node that had paused for 0.7 s deleted a record for a token whose revocation was already acknowledged.
- **Cause.** A change of the definitions gave up on a silent shard after 0.6 s, but that shard's copy stayed valid for 2 s.
- **Fix.** If any shard is silent, the response waits 2 s after the publication, by when every older copy has expired.
- **Cost.** While a node is down, changes of tokens, tables and indexes take 2 s longer.
- **Test.** `CatalogFreshnessTest.revocationIsAcknowledgedOnlyOnceSilentNodeRefusesTheToken`.
