# A rejoin left out the erasures and revocations after a gap

- **Found by** a developer's review, and reproduced with a mock node. On real processes, three attempts left no such gap, probably because both operations start a checkpoint.
- **Symptom:** `rejoin` listed the keys, but the erased record stayed readable and the token valid.
- **Cause:** they were only in an [estimate](bug-salvage-drops-writes-after-gap.md), which is never merged.
- **Fix:** no lost entry can change their results, so `rejoin` repeats them last. `credential.revoke` takes the `lineages`, which spares a later token of the same name.
- **Cost:** one request per erasure. The record is readable between the merge and that request, and other sites get the erasure only afterwards.
- **Test:** `BackupWriterTest.rejoinRepeatsTheErasuresAndRevocationsOfAnEstimate`, `SalvageAfterGapTest.repeatedRevocationSparesALaterTokenOfItsName`.
