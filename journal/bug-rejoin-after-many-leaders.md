# A rejoin failed after 128 leaders, when the site was already wiped

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** `salvage` succeeded, and `rejoin` then exited with 1.
- **Cause:** The trimmed branch history no longer reached the fork.
- **Fix:** [The history is complete](bug-rollback-merges-silently.md). `salvage` also verifies its files before it advises the wipe, and `rejoin`
  plans all partitions before it sends a row. A history that 0.1.0 has already trimmed cannot be repaired: the ids are gone, and a guessed fork would
  delete or double writes.
- **Cost:** A salvage reads its files once more; not measured.
- **Test:** `LongHistoryTest.siteRejoinsAfterALongSplit`; expected to fail: `SalvageMergeTest.salvageWithATrimmedHistoryIsMerged`
