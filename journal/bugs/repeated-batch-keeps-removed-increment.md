# A removed increment of a rolled-back batch returned inside a later total

- **Found by** the review of [the first fix](deleted-batch-record-returns.md), which left totals and event times open.
- **Symptom.** The restored site removed a counter that a repeated batch had incremented. If the lost history had incremented it again, the rejoin kept both increments. A value with an event time returned too. A form that saved the counter made the batch count twice, and the rejoin did not list that record.
- **Cause.** The rejoin recognized the original's entries only by their timestamps. The next increment replaces a total's timestamp, and an event time replaces that of the write.
- **Fix.** The repetition's run has no other increment, so its floor holds the batch's amount. That floor now stays until all sites have the commit, and a retirement archives it. The rejoin gives the original's run a floor of that amount plus the run's sum at the fork, and adds the same floor to a salvaged assignment or base. It finds that run in one of three ways:
  - The run began before the fork, so the batch continued it.
  - It began with a write that another entry's timestamp shows to be the batch.
  - It began at the lowest sequence that the original can have. That also identifies a value with an event time.
- **What a rejoin cannot decide.** Take a batch that starts a run, in a partition where other writes came between the image and the commit. One lost history increments the counter again. Another one removes it, prunes the floor, and starts a new run at the same sequence. Both end with the same bytes (`RepeatedEntriesTest.runOfUnknownOriginIsKeptAndReported`), but only the first has the batch in its total. A value with an event time likewise looks like a later write with that time. The rejoin keeps such values, lists their records and exits with 1. An exact answer needs data that is not stored today: a mark of the batch in each entry that it writes, or the original's sequence for each commit and partition. Neither was built.
- **Also listed, and not mapped.** A resolution or a revert that names the repetition, and a form or an assignment that the cluster already has. The latter's floors could change only under a new dot, which would undo a concurrent removal.
- **Rejected.** A bounded list of each partition's recent commits would cover the least time under exactly the load that makes such an image likely. Amounts or hashes of values in `_batches` would outlive an erasure.
- **The checker.** It used to excuse every batch in an image. It now requires that later writes replace such a batch, unless the rejoin has listed the record. It still allows two ids for one value, and two entries in a record's history. Of 80 seeds with a rollback or a divergence in each round, one failed before that allowance for ids.
- **Cost.** Up to 24 more bytes for each counter of a repeated commit, and 8 for a value with an event time.
- **Tests.** `RepeatedEntriesTest` and `RolledBackBatchTest`.
- **An independent check** agreed that a record's bytes are ambiguous, and found every wrong record listed. But the original commit's sequence, stored once for each commit and partition, would decide those cases. That was [built later](rejoin-lacks-original-sequence.md).
