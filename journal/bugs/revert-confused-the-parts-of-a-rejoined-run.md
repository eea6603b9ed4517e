# After a rejoin, a revert confused the two parts of a counter's run

- **Found by** an independent tester of the operator's tools, in three forms, and by the new property test in four more.
- **Symptom:** A job added 100, a cut-off site added 5, and that site was rejoined. Once the job was reverted and anything else had removed its 100, the counter was -95. After a form, the revert of a job's `unset` gave 4 instead of 504. The reverts of two rejoined jobs left the first one's increment, or a 0. The first two forms were regressions since 0.3.0.
- **Cause:** A rejoin moves a run's increments after the fork to a run of the salvage actor, whose amounts count from the fork. Subtractions and spans matched both names, took the split-off run to start at sequence 0, and mixed the amounts of the two. The history keeps the written names, which a cancellation did not match.
- **Fix:** Each part of a `Subtraction` names the actor of the run that holds its increments. `Fork` renames the parts, and divides a part and the spans of a base at the fork. In a revert, `SplitRuns` finds where a run was split off, and converts spans between its names.
- **Not chosen:** A floor at the fork would bound the split-off run for all readers, but much code takes a floor for a removal, and the rejoins of 0.3.0 have none.
- **Limits:** `SplitRuns` infers the fork from the record and its history. The property test has one rejoin of one of two sites, without a rollback. The subtraction that a rejoin writes for a repeated batch still matches all names of its run.
- **Cost:** Four bytes for each part of a subtraction in a renamed run, in format version 5.
- **Test:** `RejoinedCounterTest`, which compares a rejoin with a heal. 200,000 of its random scripts had no difference.
