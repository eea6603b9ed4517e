# A rejoin undid the discard of a counter's assignment

- **Found by** an independent tester of the operator's tools. It was a regression since 0.3.0, and was never released.
- **Symptom:** A user of a cut-off site discarded one of a counter's two conflicting assignments. After that site's salvage and rejoin, the conflict was back in all sites.
- **Cause:** A resolution holds the floors of what it has observed, and a rejoin rewrites their keys. For the floor of a plain assignment, the key's last byte was taken for the assignment's type and written twice, so the resolution no longer found that floor.
- **Fix:** Only a base or a restored assignment has a type in its key. It costs nothing.
- **Test:** `ResolutionTest.forkKeepsTheDiscardOfAnAssignment`, which failed without the fix.
