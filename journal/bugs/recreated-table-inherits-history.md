# A table that was created again inherited the dropped one's history

- **Found by:** a design review.
- **Symptom:** The new table listed the former records' values, and a revert restored those records into it.
- **Cause:** History rows are keyed by the table's name.
- **Fix:** Creating a dropped table that had a history raises its generation in the catalog. Each entry holds its table's generation, and reads and reverts skip earlier ones.
- **Rejected:** Hiding the entries before the creation's time would also hide new ones from a slightly slow clock.
- **Cost:** The former entries stay stored until they expire. A table that is created again while a site is cut off keeps its history, as it keeps its indexes.
- **Tests:** `HistoryLifetimeTest.tableThatIsCreatedAgainInheritsNoHistory`.
