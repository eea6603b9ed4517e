# Reverts gave a counter the wrong time beside a `null`

- **Found by** the developer of retractions. The property test of the fix found the second symptom.
- **Symptom:** Two jobs wrote all increments after a concurrent timed `null`, and their reverts left 0 instead of the `null`. After another revert, a `null` hid a user's later increment that an older message had followed.
- **Cause:** A conflict took a run's time from one stamp. That of a subtraction can be another reverted job's, and a run's last increment need not be its latest.
- **Fix:** A read takes the time from the run's segments that no subtraction cancels (`Subtraction.listRemainingSegments`). Nothing more is stored, so the order and the sites of the reverts do not matter.
- **Second fix:** An independent tester got the 0 with one job's increments that another revert had restored. A `RestoredAmount` now tells whether it is cancelled, and a read then ignores its time in the assignment and in the revert's increment of 0. The stored stamps stay, because the history names entries by them.
- **Cost:** A read of a conflict of types decodes the times of its counters.
- **Tests:** `RetractedCounterTest.revertsOfAllLaterIncrementsDisplayTheRetraction`, `revertOfRestoredLaterIncrementsDisplaysTheRetraction`, `revertsOfTwoJobsDisplayTheLaterIncrementsOfOthers` and `revertHidesNoIncrementThatAnOlderMessageFollows`.
