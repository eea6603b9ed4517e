# `curie verify` missed field types and dropped tables

- **Found by** two independent testers of the operator's tools, and a review of the code.
- **Symptom.** The command passed although only one site had a table's `field_types`, or an erasure in a dropped table. `--scan TABLE` compared no history.
- **Cause.** It compared a fixed list of options, and only the tables that a site lists.
- **Fix.** It compares all that a site reports of a table. Without a selection, it also compares the digests of every other table that a node holds, which includes the stored definitions, so a new kind needs no code here. A scan of selected tables asks the nodes too.
- **Cost.** `--scan TABLE` with an admin token makes the nodes hash that table.
- **Tests.** `VerifierTest.reportsATableThatNoSiteLists` and `scanOfATableComparesItsOptionsAndHistory`.
