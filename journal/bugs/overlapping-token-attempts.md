# The second of two overlapping attempts to create a token got 504

- **Found by** an independent tester of the core, with a history check.
- **Symptom.** One of two concurrent requests with the same idempotency key and body was told to use a new key.
- **Cause.** A token's definition holds the current time, so the attempts planned different writes, and the later one was refused.
- **Fix.** A refused attempt plans once more, and so finds the first one's token, as a later retry does.
  A tester of that fix found rotations still refused, because the writes that complete an earlier attempt reused its write ids. They now have their own.
- **Cost.** One more read of the definitions, only in that case.
- **Test.** `CatalogFreshnessTest.overlappingAttemptsOfACreationBothSucceed` and `retryCompletesAnInterruptedRotation`.
