# A node on a full disk kept the marker of its last clean stop

- **Found by** a developer's review.
- **Symptom:** After a run that could write no new marker, a restore in place followed by `chmod -R` went unnoticed, so the node could vote without its latest writes.
- **Cause:** A marker that ends with `final` excuses a recursive change of modes, since a copy with it has all writes. The failed replacement left it in place while the node wrote on.
- **Fix:** If the replacement fails, the node truncates that line, which needs no space.
- **Test:** `ShardDirectoryTest.rewriteInPlaceIsNoticedAfterARunThatCouldNotReplaceItsFinalMarker`.
