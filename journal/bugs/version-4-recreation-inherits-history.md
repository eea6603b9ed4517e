# A table that 0.3.0 created again kept the former table's history

- **Found by:** the author of the [first fix](recreated-table-inherits-history.md). An independent tester of the history saw it after a second recreation too.
- **Symptom:** Reads listed the former entries, and a former job's revert restored former records.
- **Cause:** 0.3.0 did not record which writes preceded the creation. A creation by 0.3.1 did not either, if the dropped table had no history.
- **Fix:** The marker of the creation has a time, and the table was then empty. So where no sequences are recorded, a record's deletion from before that time is former, with all that it had observed. A creation with `history_days` always records its sequences.
- **Rejected:** Time alone would hide the entries of live records after a slow clock or a split.
- **Cost:** A deletion by 0.3.0 can be [misjudged](recreation-time-hides-history.md) if it is closer to the creation than the two clocks differ. A record whose deletion has no entry [keeps its former entries](unrecorded-deletion-keeps-former-history.md). A history cursor can hold one more vector.
- **Tests:** `HistoryLifetimeTest.tableThatVersion4CreatedAgainInheritsNoHistory`.
