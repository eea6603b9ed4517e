# A rejoin revived increments if the salvaged site had retired a survivor

- **Found by** an independent tester of the operator's tools.
- **Symptom:** one side of a split deleted a counter of 100 while the other added 5. After the rejoin it was 105.
- **Cause:** the salvaged site had pruned the floor, and the rejoin read only the cluster's archive of floors.
- **Fix:** it recreates floors from the salvage's archive too, under a dot of the salvage actor.
- **Second case:** a tester of the fix rejoined all sites at once, which renamed a whole run but not its id in the archive. Lookups now follow that renaming (`archivedFloorFollowsItsRenamedRun`).
- **Cost:** one hash per counter entry in a partition with such an archive; not measured.
- **Test:** `RejoinTest.deleteInASiteThatRetiredTheOthersStillRemovesTheirIncrements`.
