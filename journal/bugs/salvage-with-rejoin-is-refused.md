# A salvage that held a rejoin was refused after an older salvage

- **Found by** a review of the limits of recovery, as the cost of [an earlier fix](salvage-holds-earlier-rejoin.md).
- **Symptom.** After the loss of all sites, the operator rejoined an old salvage. The later one, which held a rejoin of the same writes, was then refused whole.
- **Cause.** The two rejoins had given those writes different dots, and split their counters' runs at different points.
- **Fix.** `ForkedRuns.undoRejoins` gives the dots back to their incarnation and joins the runs, and the result forks like any salvage. The salvage's archive of floors is replaced by one with the cluster's names.
  A record is listed, and [its counter is not merged](rejoin-omits-record-and-erasure.md), if a form, discard or revert names a split run, or if only a part of a run was pruned. That was 10% of the records of a fuzzer with many forms, and none of 40,000 without forms.
- **Also found,** by that fuzzer:
  - A salvage whose rejoins had divided the same writes between their salvage actors at other points than the cluster's was not recognized, and counted increments twice.
  - So did a salvage that followed one with two rejoins, because it continued the first of those salvage actors.
  - A second salvage deleted the archive that the first rejoin had written, so a third listed counters that it could have added up.
  - A recreated floor could repeat one of the salvage, and the site then refused the chunk.
- **Still refused.** A rejoin of a rolled-back or diverged incarnation holds two branches under overlapping sequences, which one incarnation's dots cannot name. It needs a split of the first branch at a sum that no copy may have. `SalvageMergeTest.salvageWithTheRejoinOfAnotherBranchMergesAfterTheEarlierSalvage` shows it.
- **Cost.** None for other salvages.
- **Tests.** `RejoinTest.salvageWithARejoinMergesAfterTheEarlierSalvage`, `SalvageMergeTest.salvageWithRejoinsGivesTheSameFieldsAsAHeal`.
