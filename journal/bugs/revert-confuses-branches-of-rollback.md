# After the rejoin of a rolled-back site, a revert brought back what users had deleted

- **Found by** an independent tester of the operator's tools.
- **Symptom:** A job wrote in one branch of a rolled-back site, and users deleted or corrected the same records in the other. After the rejoin, the job's revert restored the deleted record and the corrected result, and made a counter of 7 into 507.
- **Cause:** A history entry keeps the dots that its site gave it, and both branches had used the same ones. So a write seemed to have observed each write of the other branch with a lower sequence.
- **Fix:** The planner gets the fork of each diverged branch from `ForkPoints`. A write of such a branch goes by its salvage actor's dot, and has observed its original actor's dots only up to the fork. A rejoin without a rollback is planned as before.
- **Remains:** The branches are told apart only if their branch histories reach the fork. Two salvaged branches of one incarnation are not told apart from each other; that was not reproduced.
- **Cost:** After a rejoin, each page of a revert reads the partition's branch histories.
- **Test:** `RolledBackRevertTest`. Its two cases in which the job has the higher sequences failed without the fix.
