# A rejoin lost increments after opposite discards

- **Found by:** An independent tester of the backups and rejoins.
- **Symptom:** A counter was 100 instead of 105.
- **Cause:** The rejoin split the run, and the resolution that kept it did not observe the second part.
- **Fix:** A resolution that keeps a run also keeps its continuation, while the run itself remains. Without that condition, the order of a removal and
  the rejoin would decide whether the resolution is dropped. Resolutions of older formats keep their meaning, so that replicas replay alike.
- **Cost:** Not measured.
- **Test:** `ResolutionTest.keptCounterIncludesTheIncrementsThatAForkSplitsOff`
