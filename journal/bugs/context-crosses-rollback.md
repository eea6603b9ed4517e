# A context of a lost branch deleted an unread value

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** After a rollback and 128 leaders, a delete with an old context got 200 instead of 412.
- **Cause:** The dot preceded the trimmed history, and an unknown id counted as a match.
- **Fix:** [The history is complete](rollback-merges-silently.md), and for new writes an id that only one side knows is a mismatch. Contexts
  without branch ids are refused.
- **Cost:** A context from before the upgrade may get 412.
- **Test:** `LongHistoryTest.contextOfTheLostBranchIsRefused`
