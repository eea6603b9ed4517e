# A lagging tag sweep was finished in one step

- **Found by** a developer's review of the steps without a bound, and reproduced in a unit test.
- **Symptom.** A follower could rewrite all leaves of its indexes in one step. That stall was never seen on real processes.
- **Cause.** Only the leader waits for its sweep, and the next catch-up's first row needs the old tags resolved.
- **Fix.** That entry waits while the replica resolves 64 leaves per iteration.
- **Cost.** None beyond that wait.
- **Test.** `TagSweepTest`, for the parts; no test covers the wait.
