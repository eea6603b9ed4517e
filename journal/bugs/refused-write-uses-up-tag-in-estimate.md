# A refused write used up its ETag in a salvage's estimate

- **Found by** an independent tester of the fixes of salvages.
- **Symptom.** After a write with `If-Match` that changed nothing, the estimate lacked the next acknowledged write with that tag.
- **Cause.** An earlier fix let each tag count as current once, whatever its write did.
- **Fix.** Only a write with an effect uses the tag up.
- **Cost.** None.
- **Test.** `RecordEstimateTest.refusedWriteLeavesItsEntityTagCurrent`.
