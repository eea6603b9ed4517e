# A stale `retired` flag let removed increments return

- **Found by:** An independent tester who followed up other testers' leads.
- **Symptom:** Two counters were 105 instead of 5.
- **Cause:** A site did not wait for a peer that had been rebuilt behind a cut, closed an actor, and pruned its floors.
- **Fix:** `site retire` names the incarnations that answered it, and each site clears their flags. If the command cannot reach the peer either, that
  one [stops merging](restore-revives-retired-writes.md).
- **Cost:** The retirement completes only after the heal.
- **Test:** `RejoinTest.retirementWaitsForASiteThatWasRebuiltBehindACut`
