# A table that was created again under a fast clock hid the history of deleted records

- **Found by:** an independent tester of the history.
- **Symptom:** Until the real time reached that of the creation, each deleted record got an empty history, and no revert restored it.
- **Cause:** Where a creation recorded no sequences, [each deletion with an earlier time](version-4-recreation-inherits-history.md) counted as the dropped table's, also one by 0.3.1.
- **Fix:** Only a deletion of format version 4 counts. A site of 0.3.0 receives no later write, and 0.3.1 records its sequences if the dropped table has a history option.
- **Still open:** A deletion by 0.3.0 is misjudged as before. It shares no sequence with the marker of the creation, which is in the system table. The estimate stays, because without it right clocks suffice to show a dropped table's values and to restore its records.
- **Rejected:** A `history/` record that follows the marker does not show that the dropped table had no history: the creation deletes that record, and a `retention/` record needs a change of the option. Taking that record's earlier time would let one slow clock show the dropped table's values.
- **Tests:** `HistoryLifetimeTest.recreationWithAFastClockHidesNoDeletionAfterTheUpgrade`. `recreationWithAFastClockHidesNoDeletionOfVersion4` is expected to fail. `tableThatVersion4CreatedAgainInheritsNoHistory` now converts its entries to version 4, and has the same assertions.
