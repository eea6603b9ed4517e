# A retracted or superseded object was displayed again

- **Found by:** the developer of the order of types by time, and an independent tester of it.
- **Symptom:** A concurrent later dotted name displayed the whole report that `null` had retracted. So did the copy of a large record. A form's edit of the displayed value could display an older object.
- **Cause:** A map had the time of its latest member. The updates of a replay could not order types. An edit replaced the only entry that made the conflict ordered by time.
- **Fix:** A timed register hides the older whole objects, as a later empty object would, and the conflict lists them. A replay ends with `DisplayType` edits. An edit of a value that is displayed for its time keeps that order.
- **Failed attempt:** One write for all paths made a hidden map as late as its `null`. The deepest paths now come first.
- **Second fix:** `Retractions` lists the earlier elements as one array, and each earlier write of dotted names as an object. Ids, discards and copies then treat them like any other value.
- **Third fix:** A discard of only the displayed members changed nothing, because the kept objects list them too. It is refused.
- **Fourth fix:** [Increments and nested sets](retracted-increments-return.md).
- **Cost:** The wire protocol has the edit 10.
- **Tests:** `RetractionTest`, `EventTimeTest.concurrentLaterMemberDoesNotDisplayARetractedReport`, `replayOfALargeRecordDisplaysItsRetraction`, `editOfTheLaterValueDoesNotDisplayAnOlderObject`.
