# A repeated revert cleared `deleted_concurrently`, and created an absent record

- **Found by:** an independent tester of the reverts.
- **Symptom:** A revert deleted a record that its job had created, and an edit with an older context left a marked fragment. A repetition removed the mark, or created an empty record if the fragment was gone, and reported no change.
- **Cause:** The edit's vector covered the job's creation, so it counted as having changed that record, although the revert had already removed the creation.
- **Fix:** A foreign write keeps the job's existence entry only if its site had not received a write of the job, or a revert, that removed the entry.
- **Cost:** None.
- **Tests:** `RevertScenarioTest.repetitionKeepsTheMarkOfAnEditThatFollowedTheRevertsDelete`.
