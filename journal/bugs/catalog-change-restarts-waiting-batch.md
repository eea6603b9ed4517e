# A change of the catalog sent waiting batches to the end of their queue

- **Found by** a review of simulator seed 12100002.
- **Symptom.** A batch that had waited for its turn started again as the youngest. If that was after its deadline, it could get `no_quorum` from a healthy site.
- **Cause.** The home refuses a batch whose checks precede the catalog's epoch, and the gateway's resend was a new request. That refusal did not count as evidence of a majority.
- **Fix.** The home keeps the batch's priority and claims for the resend. A write that fails within 1.5 s of such a refusal gets `overloaded`.
- **Cost.** If the new checks refuse the batch, its claims delay younger ones for up to 800 ms.
- **Tests.** `AtomicBatchTest.waitingBatchKeepsItsPriorityAcrossChangesOfTheCatalog` and `ResentWriteTest`.
