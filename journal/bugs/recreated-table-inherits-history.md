# A table that was created again inherited the dropped one's history

- **Found by:** a design review. Independent testers of the core and of the operations found the losses of the first fix.
- **Symptom:** The new table listed the former records' values, and a revert restored those records into it.
- **Cause:** History rows are keyed by the table's name.
- **Fix:** The creation reads the sequences that each partition has applied, confirms that the table is still dropped and empty, and stores them in the catalog (`former_writes/TABLE`). Reads and reverts skip the entries within them. Concurrent creations add up, and any write that no creation had received keeps its history.
- **Failed attempt:** Each entry held a generation, which a creation raised. It could not be raised during a split, because a site that had missed the drop still wrote the old one. And it hid live entries whenever a writer had a lower generation than the merged one: after two concurrent creations, and after the rejoin of a salvage that had created the table again.
- **Rejected:** Hiding the entries before the creation's time would also hide new ones from a slightly slow clock.
- **Cost:** The former entries stay stored until they expire. The catalog holds up to about 5 bytes for each partition and incarnation, for each such table name. The sequences of a creation by 0.3.0 were never recorded, so they are [estimated](version-4-recreation-inherits-history.md).
- **Tests:** `HistoryLifetimeTest.tableThatIsCreatedAgainInheritsNoHistory`, `tableThatIsCreatedAgainDuringASplitInheritsNoHistory`, `tableThatIsCreatedAgainKeepsTheHistoryOfASiteThatMissedTheDrop` and `tableThatTwoSitesCreateAgainAroundASplitKeepsTheHistoryOfBoth`.
