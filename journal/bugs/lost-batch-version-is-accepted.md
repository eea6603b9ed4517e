# `Curie-After` accepted the version of a batch that a rollback had lost

- **Found by** the developers as a suspicion, and reproduced by an independent tester of suspected bugs.
- **Symptom.** A get with the batch's version answered `not_found` instead of `site_behind`.
- **Cause.** A version names the last delta of the batch's home. If the home's operations changed nothing, that delta was in the image.
- **Fix.** Such a home writes an internal record in its commit, so the version always names a delta of the batch.
- **Failed attempts.** None. Returning another partition's delta would have missed a retry, whose version the home stores.
- **Cost.** One more delta for such a batch, and one record in `_batches` for each partition and incarnation. A commit has the new tag 6, and tag 1 replays as before.
- **Test.** `UndetectedRollbackTest.lostBatchThatOnlyChecksItsHomeIsRefused`.
