# An erasure was `purged` while a copy by an earlier release had the record

- **Found by** an independent tester of the operator's tools.
- **Symptom:** After `restore-table` under 0.2.0 and an upgrade, `curie erase` exited with 0, and the copy still returned the record. So it did for a copy of a copy by 0.3.0, if the first copy's name had been used again.
- **Cause:** The catalog took its copy marks as complete. Releases before 0.3.0 wrote none, and 0.3.0 deleted those of a recreated table.
- **Fix:** The link cannot be recovered, so the status errs toward a copy. A table's definition now says whether format version 5 first declared its name. For an erasure in an older table, each other older one and its copies are checked and purged like copies, until `curie table declare-origin` states what they are.
- **Cost:** Until then, an erasure also purges the key's partition of each such table, and needs the operator if an unrelated table has the same key, or if its token cannot read the others.
- **Tests:** `ReleasedBackupTest.erasureChecksTheTablesOfAnEarlierReleaseUntilTheirOriginsAreDeclared`, `erasureNeedsNoDeclarationIfNoEarlierTableHasItsKey`.
