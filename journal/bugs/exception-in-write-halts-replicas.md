# An exception in a write's evaluation halted all replicas at every start

- **Found by** a review of the design, in the code. No request is known to trigger it.
- **Symptom:** any exception other than a rejection left the shard's loop, on all three replicas and at each replay. A batch's commit also ignored a rejected write, and acknowledged the rest.
- **Cause:** only `CurieException` rejected a write, and the new record was computed in the middle of the state's changes.
- **Fix:** `EvaluationGuard` computes the deltas, the history entry and the new record first, and answers `internal` on an exception. It decides on a plain copy of the record, because the replicas' buffers and fragments differ. The replica then checkpoints, so that a later release does not replay the write with another result. A commit with a rejected write answers `internal`.
- **Not covered:** the computation of index terms and the merge of another site's delta; see [the later fix](exception-in-terms-halts-replicas.md).
- **Cost:** a batch's check also computes each new record. No format changes.
- **Tests:** `BatchTableTest.exceptionInAnEvaluationRejectsOnlyThatWrite`, `exceptionInAnEvaluationRefusesTheWholeIntent`, `commitWithARejectedWriteIsNotAcknowledged`, and `ChangePlannerTest.exceptionOnTheWorkerRejectsTheWrite`.
