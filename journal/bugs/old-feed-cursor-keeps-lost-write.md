# A feed cursor of 0.3.0 outlasted the loss of a write that it had delivered

- **Found by** an independent tester of the fixes of queries and feeds, before their release.
- **Symptom:** the cursor moved from a lost site of 0.3.0, and did not expire at that site's retirement.
- **Cause:** a cursor without shown epochs counted as having shown none.
- **Fix:** it counts as having shown all of its incarnation's, until a page there tells better.
- **Cost:** such a cursor expires even if it delivered no lost write.
- **Test:** `FeedCursorTest`.
