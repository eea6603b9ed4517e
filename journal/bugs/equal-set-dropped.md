# A `set` of the value that was read was dropped

- **Found by:** an independent tester who used 0.2.0 as a laboratory feed would.
- **Symptom:** A result was `negative`. Two writers with one context set `{sequence: 2, result: positive}` and then `{sequence: 3, result: negative}`.
  Both were acknowledged, and the record read sequence 3, `positive`, with no conflict on the result.
- **Cause:** To protect programs that [saved a whole form](../safe-writes.md) with `set`, it skipped each value that its context had read. The server cannot tell
  such a stale input from a deliberate statement; only the choice of the edit can. No oracle noticed, because the specification, the simulator and the trace replay had all
  been taught the same rule, and `curie check` and `LiveValuesModel` wrote only unique values.
- **The same shortcut elsewhere:** `set` also skipped the unchanged elements of an array for a set, an object's unchanged members that had been replaced since, and an unchanged
  counter. It turned a changed counter into an increment, so concurrent sets of 6 and 7 over 5 gave 8. `RecordEditor.set` dropped an equal value before sending it. `add` always wrote.
- **Fix:** `set` writes all of its value, through the code that already resolved conflicts: it adds every element again and assigns each counter. Only `form` compares.
  Logged writes of earlier versions carry their `Mutation.Rules`, and replay as before.
- **Rejected:** Rewriting only registers would leave the bug in sets and counters. An option would leave the default wrong.
- **Cost:** A program that saves a whole form with `set` gets conflicts with concurrent edits, and brings back concurrently removed fields, until it uses `form`.
  The console, the examples and the command line had no such caller. A `set` of a large set replicates all of its elements.
- **Tests:** `ProtectedWriteScenarioTest.setOfTheValueThatWasReadConflictsWithAConcurrentSet`, `setWritesUnchangedMembersElementsAndCounters`, and
  `ProtectedWritePropertyTest.setOfTheValuesThatWereReadSurvivesAllConcurrentWrites`. All five oracles now demand the write.
