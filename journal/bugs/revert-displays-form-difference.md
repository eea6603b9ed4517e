# A revert displayed only the difference of a form

- **Found by** an independent tester of the core.
- **Symptom:** A counter was assigned 5, a form entered 7, and a concurrent timed `null` fell between them. After a job's `set` and its revert, the counter displayed 2.
- **Cause:** The form's base had kept the number from the `null`. The revert replaced it by an assignment whose parts had their own times.
- **Fix:** The parts that a base has read get its time, and so does the assigned number (`RestoredAmount.applyBases`).
- **Cost:** About 20 bytes for a restored assignment that a form had read.
- **Test:** `RetractedRevertTest.restoresTheNumberThatAFormHasEntered`.
