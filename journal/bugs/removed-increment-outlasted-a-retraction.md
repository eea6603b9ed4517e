# A retracted counter was displayed as 0

- **Found by** an independent tester of the operator's tools. The test then showed it without a rejoin too.
- **Symptom:** A timed `null` had removed an increment that it had read, and retracted another one of the same run. The record displayed 0 instead of `null`.
- **Cause:** `Subtraction.listRemainingSegments` ignored a run's floor unless a revert had subtracted from it, so the removed increment counted as later than the `null`. A rejoin also kept a total whose increments were all removed.
- **Fix:** The floor always applies, and `Fork` omits such a total.
- **Cost:** None.
- **Test:** `RejoinedCounterTest.rejoinKeepsNoTotalWhoseIncrementsAreAllRemoved`.
