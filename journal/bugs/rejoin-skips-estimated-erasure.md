# A rejoin left out the erasures and revocations after a gap

- **Found by** a developer's review, and reproduced with a mock node. On real processes, three attempts left no such gap, probably because both operations start a checkpoint.
- **Symptom:** `rejoin` listed the keys, but the erased record stayed readable and the token valid.
- **Cause:** they were only in an [estimate](salvage-drops-writes-after-gap.md), which is never merged.
- **Fix:** no lost entry can change their results, so `rejoin` repeats the erasures before the merge, and the revocations last. `credential.revoke` takes the `lineages`, which spares a later token of the same name.
- **Cost:** one request per erasure.
- **Second bug:** the first fix ignored `unknown_table`, and erased only after a successful merge. A dropped table returns with any concurrent write, so its erasures matter, and `curie erase` was refused there too.
  Nodes now accept an erasure in a dropped table. Accepting any table name was rejected, because a mistyped one would report success. So `rejoin` creates a table whose definition is lost.
- **Third bug,** found by an independent check of the limits: a table that only the salvage defines accepts the erasure only after the merge. The record and its history were readable until then, and until a repetition if the command failed in between. The merge now omits the rows of those keys.
- **Test:** `BackupWriterTest.rejoinRepeatsTheErasuresAndRevocationsOfAnEstimate`, `rejoinMergesNoRecordThatItCanEraseOnlyAfterward`, `rejoinErasesBeforeItMerges`, `rejoinErasesInATableWhoseDefinitionIsLost`, `RecoveryTest.erasureInADroppedTableRemovesAConcurrentWrite`, `SalvageAfterGapTest.repeatedRevocationSparesALaterTokenOfItsName`.
