# A revert displayed a value that a conflict of types had hidden

- **Found by:** an independent tester of the fixes of event times.
- **Symptom:** A later `null` hid an object, set or counter that had writes with and without event times. After a job replaced the field and was reverted, the hidden value was displayed.
- **Cause:** Elements without an event time were restored with the revert's time. A restored counter had only its latest stamp, which lacked `ORDERS_TYPES_BIT`.
- **Fix:** Those elements get the latest of their former times, and the counter keeps the bit of any increment.
- **Still open:** An assigned counter is restored with the stamp of its assignment, because that stamp orders concurrent assignments.
- **Cost:** One more delta for each restored set.
- **Test:** `EventTimeTest.revertKeepsTheOrderOfTimedAndUntimedTypes`.
