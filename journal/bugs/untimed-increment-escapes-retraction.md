# A retracted increment is displayed if timed and untimed ones alternate

- **Found by** an independent tester of the event times.
- **Symptom:** In a split, one site gets an untimed 1000, the other a timed `null`, and the first a timed 10 and an untimed 1. The counter displays 1011 instead of 11.
- **Cause, by the code:** The untimed increments share a run that stores no times, so its one time moves past the `null`.
- **Status:** Open, and no fix was attempted. Such a run could store its times whenever its counter has a timed total.
- **Test:** `DiscardedBlankTest.nullHidesAnUntimedIncrementBetweenTimedOnes`, which is expected to fail.

What remained open here was closed by [one rule for retractions](../retractions.md).
