# A multi-get of one partition showed an effect of a batch without that batch

- **Found by** an independent tester of the core, with 40 ms of delay on one link inside a site.
- **Symptom.** A multi-get returned a write that had followed a batch, but not the batch's own change.
- **Cause.** A replica checks each key's lock once, and reads all keys when the last is ready. Meanwhile a batch could lock an earlier key and commit in another partition. A multi-get of one partition skipped the round that would have found the change.
- **Fix.** A record's stamp says whether its key was locked when it was read. If any was, the multi-get runs its second round.
- **Failed attempts.** None. Waiting again for each new lock could starve.
- **Cost.** One byte for each record in a replica's reply, and a second round beside a lock.
- **Test.** `LockedMultiGetTest.multiGetOfOnePartitionShowsNoEffectBeforeItsBatch`.
