# A snapshot changed its answer after two sites created one index name

- **Found by** an independent tester of the fixes of queries and feeds, before their release.
- **Symptom:** a snapshot that opened while the winning definition was built answered from the losing one. After the switch, it answered from the winner, or expired.
- **Cause:** concurrent creations write no record of the serving definition, so the snapshot followed the shard's current choice.
- **Fix:** a snapshot's own catalog alone chooses the definition.
- **Cost:** such a snapshot treats the index as not ready, while queries outside a snapshot still use the losing definition.
- **Test:** `IndexReplacementTest.snapshotKeepsItsAnswerThroughTheSwitchToAConcurrentDefinition`.
