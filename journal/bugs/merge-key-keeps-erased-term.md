# An unfinished merge of the term history kept an erased value

- **Found by** an independent tester of the core.
- **Symptom:** After `purged`, a data file of each replica still had a former indexed value of an erased record, next to its key: 3 of 400 records that had changed 100 times each. No release had this bug.
- **Cause:** The term history's state row stored the key at which each unfinished merge resumes. That key can hold a term. An erasure or a dropped index deleted the rows, but not this copy,
  and a merge advances only with later writes.
- **Fix:** The key is no longer stored. A step resumes after the last row of the merge's target.
- **Not affected:** The keys of the history's blocks hold terms too, but an erasure rewrites those blocks. On two sites under load, no file had any of 2,400 former values after
  erasures that followed a checkpoint, a cut or a node's kill, or preceded a site's restart.
- **Since then:** The history has become [a log without merges](../term-history-log.md), whose state and row keys hold no term.
- **Tests:** `TermHistoryTest.purgeDeletesOnlyTheErasedKeysEvenAfterARestart` and `droppedIndexLeavesNoTerms`.
