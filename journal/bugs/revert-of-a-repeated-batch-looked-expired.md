# After the rejoin of a reverted batch, a revert failed with "has expired"

- **Found by** an independent tester of the repairs.
- **Symptom:** A rolled-back site repeated a job's batch, reverted the job, and was rejoined. Each later revert got `not_found` for those records, and left the job's other writes.
- **Cause:** A revert's entry names the oldest write that it has read. The repetition has another id than the original, and the merged history has only the original.
- **Fix:** `JobHistory` compares the actor and the time in that id, which both copies share. With that alone, the revert left an empty record, because it took the repetition's creation for another writer's. `ExistenceRevert` therefore matches that creation in the same way.
- **Cost:** An id has 24 bits of its time. So an expired write is mistaken for a remaining write of the same job, record and actor in one of 16 million pairs.
- **Test:** `RejoinedCounterTest.revertOfARepeatedWriteDoesNotMakeItsOriginalExpired` and `revertOfARepeatedCreationLeavesNoEmptyRecord`.
