# The rejoin of a retired site restores a reverted increment (open)

- **Found by** an independent tester of rejoins. Release 0.3.0 passes the same script.
- **Symptom:** A job incremented a counter by 1000. In a cut-off site, a `form` raised it to 1005. Another site reverted the job and retired the cut-off one. After its salvage and rejoin, the counter was 1005 instead of 5, and the rejoin listed no record. A plain increment gives 5, and so does a rejoin without the retirement. A repeated revert corrects the counter.
- **Cause:** The form's number includes the job's amount, and only the revert's `Cancellation` takes it out. That is pruned once all sites have seen it, and a retired site no longer counts. The archive of pruned floors holds no cancellations. As an experiment, `OrphanFloors` kept every cancellation, and the test passed.
- **Fix:** None was attempted, for lack of time. The experiment is no fix, because cancellations would accumulate, and it changes the meaning of the logged `PruneFloors` command. A fix could archive the cancellations that a retired site has not seen, and apply them in its rejoin.
- **Test:** `RetiredRevertTest.rejoinOfARetiredSiteOmitsTheRevertedIncrement`, which is expected to fail. The same case without the retirement passes.
