# During a split, one key's row grew with each creation and delete

- **Found by** an independent tester of replication.
- **Symptom.** Each cycle added a floor for each counter until the heal, and the key's writes became ever slower.
- **Cause.** There were three. After a restart, an owner vouched for no floor until all sites had its new branch. A deleted record's floors waited for its tombstone. And a pass over many tombstones rarely reached the key.
- **Fix.** An owner vouches at once for the runs that began after its restart, which no lost branch can have continued. Floors wait for the tombstone only if they are those of one write.
  During a pass, the key of one in 64 writes, local or staged, is examined out of turn.
- **Failed attempts.** Sampling only local writes left the row growing in a site that was still connected.
- **Cost.** `PruneFloors` has the new tag 60 for a minimum run, and a status names that run.
- **Test.** `FloorPruningTest.recreatedKeyDoesNotGrowInASplit`.
