# A rejoin failed after 128 leaders, when the site was already wiped

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** `salvage` succeeded, and `rejoin` then exited with 1.
- **Cause:** The trimmed branch history no longer reached the fork.
- **Fix:** [The history is complete](rollback-merges-silently.md). `salvage` also verifies its files before it advises the wipe, and `rejoin`
  plans all partitions before it sends a row. For a history that 0.1.0 has already trimmed, the records bound the fork (`ForkRange`): an equal stamp in both
  copies, or a counter run that both continue, proves the deltas up to it common. The rejoin assumes the earliest fork that is left, which loses no write,
  and lists the records that a later one would change. If there are any, it [needs `--force`](../unchecked-restores.md).
- **Cost:** A salvage reads its files once more, and the rejoin of a trimmed partition at least once more; not measured.
- **Test:** `LongHistoryTest.siteRejoinsAfterALongSplit`, `SalvageMergeTest.trimmedHistoryLosesNoWriteAndListsEachInexactRecord`,
  `lastReplicatedCounterOfATrimmedHistoryIsReportedBeforeTheMerge`, and `backupWithATrimmedHistoryCountsAsAnotherBranchThanItsEarlierTip`: a restore compares only ids, and refuses such a backup

The list is empty if the last replicated write of each partition is still in both copies. Otherwise no merge is always exact: if the cluster has a total of 100 in
a run that starts at its last dot, and the salvage 105 in a run of the same name, the site added 5, or was rolled back and added 105.

Nor can a restore decide. Let the site hold `status=open` under the dot 2, and a trimmed backup only `status=closed` under the dot 200. Either the backup's site replaced the first value, or it was rolled back
to the dot 1 and never saw it. Both histories leave the same records and the same last 128 branches, but one needs a single value and the other a conflict. So the restore refuses.
