# Compatible discards canceled each other, and discarded bytes filled the record

- **Found by:** the developers, who had listed both as limits; an independent tester reproduced them.
- **Symptom:** Of `a`, `b` and `c`, one site discarded `b` and another `c`, and all three returned. A record that showed one byte refused 2 MiB.
- **Cause:** An entry was suppressed only if all resolutions discarded it, and suppressed bytes counted toward the size limit.
- **Fix:** A resolution lists the values that its writer read and kept. If all that observed an entry keep a common value, any discard suppresses it. The plain
  union was rejected: an unread fourth value would have let opposite choices remove both. Discarded values have their own 4 MiB; with no limit, a record could
  grow without bound.
- **Cost:** A stored record can reach 8 MiB without a merge. Resolutions of format version 2 keep the old rule.
- **Tests:** `ObjectConflictTest.concurrentDiscardsThatKeepACommonValueBothApply`, `ResolutionTest.discardedValuesCountTowardTheSizeLimitOnlyBeyondTheirOwn`.
