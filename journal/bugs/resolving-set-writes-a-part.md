# A `set` that resolved a conflict wrote only a part of its value

- **Found by:** an independent tester of records.
- **Symptom:** Two users chose different values of one conflict, one of them with `set`. The object that was set kept only its changed members, and a set or
  counter vanished, often with the whole field.
- **Cause:** The `set` removed the other values, but skipped the members, elements and increments that it had read. The other resolution removed those.
- **Fix:** At and below a conflict of its read, a `set` writes every register and element again, and [assigns](assigned-counter-becomes-difference.md) every counter.
  An object that is set inside a conflict has all its registers.
- **Cost:** The delta is as large as the value. Like any `set` of a conflict, it restores what a concurrent write removed from that value. The time was not measured.
- **Tests:** `ProtectedWritePropertyTest.resolvingSetKeepsItsWholeValueAgainstAnyOtherResolution`, `CounterAssignmentTest.resolutionSurvivesConcurrentRemovals`.
