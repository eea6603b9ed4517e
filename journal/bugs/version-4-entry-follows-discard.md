# A regional token saw entries of 0.3.0 that followed a discard of its region

- **Found by:** the author of the [first fix](history-shows-writes-after-discard.md), in the code.
- **Symptom:** After opposite discards of `region` under 0.3.0, the next assignment of that field showed the other site's entries to the token.
- **Cause:** Such an entry records no discard, and the assignment removes the record's resolutions, which were the only evidence.
- **Fix:** An entry of 0.3.0 needs a proof. Either the page and the next 256 entries hold the write that added the matching value, and no removal of it that the entry had observed; or the record still displays the value, and the entry has observed all resolutions of its field. Otherwise the entry is hidden, and its page is not `complete`.
- **Failed attempt:** A write's own removal of the value counted as a proof for the state after it too. The randomized test showed the discard's own entry.
- **Cost:** A restricted page reads up to 256 more rows, within twice its bytes. The proof trusts the entries between the two writes, so it misses a discard that was made while the history was off, or under a shorter retention that has ended.
- **Tests:** `HistoryAccessTest.hidesVersion4WritesThatFollowedADiscardAfterAnAssignment`, `reportsVersion4WritesThatItCannotProve` and `showsOnlyWritesOfARecordThatWasAccessibleInTheirSite`, which also passed with 40,000 seeds.
