# A table that 0.3.0 created again shows former entries if their deletion has none

- **Found by:** an independent tester of the history.
- **Symptom:** Under 0.3.0, a table's history was turned off, and the table was emptied, dropped and created again. A reused key's history listed the dropped table's values.
- **Cause:** `FormerWriteFilter` finds former writes only through the entry of a deletion.
- **Still open:** No fix has been tried. An entry of version 4 from before the marker is former too if a `create` follows it without a deletion between them, or if its record is absent. The first test needs state in the history cursor, and both share the [dependence on clocks](recreation-time-hides-history.md).
- **Test:** `HistoryLifetimeTest.tableThatVersion4CreatedAgainInheritsNoHistoryOfAnUnrecordedDeletion` is expected to fail.
