# A regional token saw the writes that followed a discard of its region

- **Found by:** an independent tester of the access control.
- **Symptom:** Two sites resolved a conflict of `region` with opposite discards during a split. After the heal, each region's token saw the entries that the other site had written meanwhile.
- **Cause:** A value that is present now counted as present for each write that had observed its dot. But a discarded value returns under the same dot.
- **Fix:** Each entry stores a hash of each value that its record suppressed before or after the write, and such a value proves no access to that entry.
- **Rejected:** The entry of the discard is read after the writes that followed it, and expires before them. The record's resolutions are gone once the field is assigned, so they serve only for the [entries of 0.3.0](version-4-entry-follows-discard.md), which hold nothing better.
- **Cost:** An entry has 4 more bytes for each discarded value of its record. Beyond 256 values it has one hash for each top-level field, and a token whose `where` names such a field does not see it.
- **Tests:** `HistoryAccessTest.hidesWritesThatFollowedADiscardOfTheRegion`, `hidesWritesThatFollowedManyDiscards` and `showsOnlyWritesOfARecordThatWasAccessibleInTheirSite`.
