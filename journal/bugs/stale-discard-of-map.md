# A stale discard of a map did nothing

- **Found by:** an independent tester of the fixes to records, with a fuzzer.
- **Symptom:** A discard of the id `map` got 200 and left the map's members, if a whole object had been written there since the read.
- **Cause:** The members became part of that object, so no value had the id, and it counted as gone.
- **Fix:** It gets 412.
- **Cost:** None.
- **Test:** `ObjectConflictTest.discardOfAMapThatHasBecomeAnObjectIsRefused`.
