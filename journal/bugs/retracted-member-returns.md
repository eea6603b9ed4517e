# A retracted result returned with its redelivered message

- **Found by:** an independent tester of the fixes of event times.
- **Symptom:** After `lab.result`, `lab = null` and a later `lab.note`, the first message was accepted again and displayed. Sets and counters behaved alike.
- **Cause:** The later edit removed the `null`, which was the only entry with the retraction's time.
- **Fix:** The edit discards the `null` by a resolution. A discarded value stays stored until the field is replaced or removed, and `EventTimes` reads its time.
- **Rejected:** A marker or an assignment of 0 with that time. The markers of two sites would make their dotted names conflict, and sets have no such entry.
- **Cost:** Two more stored entries for such a field.
- **Tests:** `EventTimeTest.retractionSupersedesOlderMessagesAfterALaterEdit` and `revertOfAnEditRestoresTheRetraction`.
