# After the rejoin of a rolled-back site, a revert brought back what users had deleted

- **Found by** an independent tester of the operator's tools.
- **Symptom:** A job wrote in one branch of a rolled-back site, and users deleted or corrected the same records in the other. After the rejoin, the job's revert restored the deleted record and the corrected result, and made a counter of 7 into 507.
- **Cause:** A history entry keeps the dots that its site gave it, and both branches had used the same ones. So a write seemed to have observed each write of the other branch with a lower sequence.
- **Fix:** The planner gets the fork of each diverged branch from `ForkPoints`. A write of such a branch goes by its salvage actor's dot, and has observed its original actor's dots only up to the fork. A rejoin without a rollback is planned as before.
- **First attempt:** It took every write of another site for one that had observed the original branch. An independent tester showed that a diverged site has observed the new one, so the revert of its job lost former values, and still undid the other branch's edits. The dots of such a write cannot tell the branch. It now counts as having observed both, except for a write that had removed a value which it still found, and the later writes of that branch.
- **Remains, by the code:** The branches are told apart only if their branch histories reach the fork. A third site's job counts as later than an edit of the other branch that removed nothing which the job found. Two salvaged branches of one incarnation are told apart only by that evidence too.
- **Cost:** After a rejoin, each page of a revert reads the partition's branch histories.
- **Test:** `RolledBackRevertTest`. Its two cases in which the job has the higher sequences failed without the fix, and that of the diverged site failed with the first attempt.

## Still open: the job has replaced a value from after the fork

- **Found by** a second independent tester, on real processes. Release 0.3.0 passes these cases.
- **Symptom:** In a third site, a user set a field after the fork, and a job overwrote it. In the other branch, a user of the rolled-back site set the same field. After the rejoins, the revert restored the first user's value as a conflict, and in one case as the displayed value. After a heal, only the second user's value remains. The tester's random workload also showed wrong counters, which no test covers.
- **Cause, by the code:** `JobHistory.findUnobservedBranches` needs an entry that both the job and the other branch have removed. Here there is none, so the job counts as having observed both branches.
- **Fix:** None was attempted after the two above, for lack of time. The rejoin could record which branch each site held, and rename the sequences of its history entries by that.
- **Test:** `RolledBackRevertTest.revertOfAJobInADivergedSiteRestoresNoValueBesideAConcurrentEdit`, which is expected to fail.

A revert now [refuses such a record](../unproven-reverts.md), and `findUnobservedBranches` is gone.
