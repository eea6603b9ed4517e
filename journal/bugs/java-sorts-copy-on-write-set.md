# The Java client sorted a `CopyOnWriteArraySet`

- **Found by** an independent tester of the clients.
- **Symptoms:** The array lost the order of insertion, which 0.3.0 had kept.
- **Cause:** A set is sorted unless its spliterator reports `ORDERED`, which that class's does not.
- **Fix:** That class is exempt.
- **Cost:** None.
- **Test:** `JavaValuesTest.copyOnWriteSetKeepsItsOrder`.
