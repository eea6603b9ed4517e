# A revert changed event times, and so the display and the accepted messages

- **Found by:** independent testers of the import and of the core.
- **Symptom:** After a revert, a conflict displayed its other value, and valid messages got the 412 that a source treats as delivered.
- **Cause:** Restored increments became an assignment with one stamp. A cancelled increment left its time in the total, and a discarded `null` of the job stayed. All elements of a set got one time. New dots changed the order of values with equal times.
- **Fix:** An increment of 0 carries the time of restored increments, and their assignment has no event time. A subtraction has its run's former time, and a cancelled total's time is ignored. The revert removes the job's discarded blanks, and restores each event time of a set. Values that tie with a restored one are written again in their order, and types with one time have the default order.
- **Failed attempt:** Rewriting the tied values of other types cannot work for increments, which two concurrent reverts would double.
- **Cost:** One delta for each event time of a set. A rewritten tie is a restored value, so a concurrent removal leaves it.
- **Second fix:** A history entry now lists the discarded blanks that its write has removed. The revert restores one with a resolution that discards it again.
- **Tests:** `EventTimeTest.revertKeepsTheEventTimeOfAnAssignedCountersIncrement`, `revertKeepsTheOrderOfValuesWithOneEventTime`, `revertedJobDoesNotChangeWhichMessagesAreAccepted`, `revertRestoresTheTimeOfADiscardedBlank`.
