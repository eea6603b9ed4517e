# A regional token saw the writes of another branch after a rejoin

- **Found by:** the simulator, at seed 519 with divergences.
- **Symptom:** A rolled-back site wrote a record of another region, while its lost branch had moved that record into the token's. After the rejoin, the token saw those writes. It also missed the salvaged writes that followed a salvaged move into its region.
- **Cause:** A rejoin renames an entry's own dot, but not the dots inside it. So a salvaged entry seemed to have observed the other branch's value, and not its own.
- **Fix:** The partition's branch histories give the last dot that the branches share. A later dot proves access only between entries of one branch; otherwise the entry is hidden, and its page is not `complete`. A salvaged entry also counts as having observed the renamed dots before its own.
- **Cost:** After a rejoin, a restricted page reads the branch histories of the rejoined incarnations.
- **Tests:** `HistoryLifetimeTest.regionalTokenSeesNoWriteOfAnotherBranchAfterARejoin`.
