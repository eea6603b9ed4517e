# A revert restored a field without the `null` that divided it

- **Found by** an independent tester of the repairs.
- **Symptom:** A concurrent timed `null` made a counter of 120 display 20. A job set it, a user added 4, and the revert gave 124. After a job's form in a table without safe writes, it gave 4. Sets and maps displayed their retracted parts too.
- **Cause:** The user's edit counted as a change of type for the slot of the `null`. The form left the `null`, and the increment that removed it counted as a change of type for the counter.
- **Fix:** A type that the job removed together with a retraction does not block that retraction, and the mere removal of foreign registers changes no type. A form that assigns a divided counter discards its blank.
- **Cost:** After that form, the conflict no longer lists the `null`.
- **Tests:** `RetractedRevertTest.restoresTheNullOfACounterThatWasIncrementedSince`, `restoresTheNullOfAFieldThatWasEditedSince` and `incrementThatRemovesAnUnreadNullBlocksNoAssignment`.
