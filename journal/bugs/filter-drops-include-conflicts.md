# `andFilter` dropped `includeConflicts()`

- **Found by** an independent tester who followed leads from the code.
- **Symptoms:** A record that matched by a hidden value was missing.
- **Cause:** Only the receiver's flag was copied.
- **Fix:** Either flag applies to the result.
- **Cost:** None known.
- **Test:** `CurieClientTest.filterKeepsIncludeConflicts`.
