# An older `null` hid later increments

- **Found by** an independent tester of reverts and event times.
- **Symptom:** A counter beside a concurrent timed `null` turned `null` after 15 more increments. An older `null` also hid 16 or more increments of a split, and those that a rejoin had salvaged.
- **Cause:** A run always merged its two oldest segments of times, even across a known retraction, and a rejoin dropped the segments. A run that could not be divided was hidden whole.
- **Fix:** A merge spares the record's retractions, then the last 15 times, then the longest gaps. A rejoin keeps the segments. A run that cannot be divided is displayed whole, as in 0.3.0.
- **Still open:** Such a run displays its retracted increments too. An exact answer needs the sum at each time that a concurrent `null` may have, which grows with the length of a split; see the [rejected attempt](retracted-increments-return.md).
- **Cost:** A total has up to 24 segments instead of 16, which is about 300 bytes.
- **Tests:** `RetractedCounterTest.dividedRunStaysDividedAfterManyIncrements`, `retractionOfAllEarlierIncrementsHidesNoneOfManyLaterOnes`, `retractionAmidALongRunHidesNoLaterIncrement`, `longRunIsDividedAtALongGap` and `rejoinKeepsTheTimesOfSalvagedIncrements`.
