# A delete in a salvage's estimate removed a later write

- **Found by** an independent tester of the fixes of salvages.
- **Symptom:** a field that was written between a read and its delete survived in the site, but the estimate lacked it.
- **Cause:** estimated dots are too low, and a context counted as current unless it provably preceded a write.
- **Fix:** a context observes only the writes that its read must have followed. A write's position in the log bounds its dot from above, and each new frontier needs another write.
  A conditional delete in doubt removes nothing.
- **Cost:** an estimate can keep a value that was replaced or deleted, if lost or refused entries leave the order in doubt.
- **Limit:** an `ETag` names no dots, so its condition [can still be decided differently](salvage-drops-writes-after-gap.md).
- **Test:** `RecordEstimateTest.deleteSparesAWriteAfterItsRead`, `estimateHasEveryFieldThatWasWrittenAfterTheGapAndSurvived`, `SalvageAfterGapTest`.
