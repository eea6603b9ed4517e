# Two kinds of feed outlived a retirement with a lost write

- **Found by** an independent tester of the clients.
- **Symptom:** a consumer that began with an empty page in a site that was then lost never got a record whose delete was lost. One that had moved to a site of 0.3.0 kept a lost write. Neither cursor expired at the retirement.
- **Cause:** only a page with changes raised the cursor's [shown epochs](moved-feed-keeps-lost-writes.md), but the initial scan shows a delete by omitting the record. A cursor of 0.3.0 counted as having read only its present site.
- **Fix:** every page of the scan raises them. A moved cursor of 0.3.0 counts as having read every incarnation that it came with.
- **Cost:** such a cursor expires at the first retirement of any of those, also a past one.
- **Test:** `FeedScenarioTest.retirementExpiresACursorWhoseEmptyScanHasShownALostDelete`, and `FeedCursorTest`.
