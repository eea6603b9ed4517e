# A new index halted a damaged shard at every start

- **Found by** an independent tester of the disks.
- **Symptom.** With another node down, an index was defined on the table with the bad sector. The damaged node exited 4 times in 50 s, and no write succeeded.
- **Cause.** The build scans the table, and resumes at each start.
- **Fix.** A damaged shard builds nothing until its refill, and does not count for an index's readiness. A site of one node still builds, because it has no refill.
- **Test.** `DamagedNodeTest.newIndexIsReadyWithoutAScanOfTheDamagedStore`.
