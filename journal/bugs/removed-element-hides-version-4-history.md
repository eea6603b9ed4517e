# The removal of another element hid the entries of 0.3.0 from a restricted token

- **Found by:** an independent tester of the history.
- **Symptom:** One write added `north` and `south` to a set, and another removed `south`. After the upgrade, the token for `north` saw only the creation.
- **Cause:** `Version4Presence` identified a value by its hash, which all elements of one write share.
- **Fix:** It indexes only the values that meet the limit, and follows each element separately. An addition or a displayed value must also be from the anchor's writer, because a site's incarnations share hashes too.
- **Test:** `HistoryAccessTest.removalOfAnotherElementHidesNoVersion4Write`.
