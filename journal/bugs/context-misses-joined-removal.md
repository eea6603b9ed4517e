# A lagging site accepted a context whose read had seen a removal

- **Found by:** `RecordPropertyTest`, seed 376, after a change to `keep` had altered its histories.
- **Symptom:** A site received a field and its removal in one catch-up. A site that still had the field accepted its context instead of answering `site_behind`.
- **Cause:** That join changed no entry, so the record's frontier named neither write.
- **Fix:** An entry that the reader's partition had applied, but that its frontier does not cover, counts as removed.
- **Cost:** None. Contexts from before format version 3 keep the old test, because logs hold them.
- **Tests:** `ReadScopeTest.siteIsBehindIfItHasAValueWhoseRemovalTheReaderJoined`.
