# One resolved conflict of a reverted counter made every rejoin fail

- **Found by** an independent tester of the fix that tells apart the parts of a split run. It was a regression of that fix, and was never released.
- **Symptom:** `curie site rejoin` exited with `MalformedDataException`, and merged nothing.
- **Cause:** A resolution holds a floor for each total of its counter, subtractions included. The rejoin decoded such a floor as a subtraction.
- **Fix:** Only a total is decoded. It costs nothing.
- **Test:** The script with a `discard` in `RejoinedCounterTest.revertsGiveTheResultOfAHeal`, which failed without the fix.
