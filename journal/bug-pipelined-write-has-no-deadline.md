# A write on a binary connection could start arbitrarily late

- **Found by** a review of the code, and reproduced with a blocked worker in a unit test, not on real processes.
- **Symptom:** A write behind many large requests could start after its idempotency record had expired, and so repeat a retry that another node had applied.
- **Cause:** A connection's requests start in order, and each large one may wait 10 s for the worker. A request's deadline began only at the head of that queue.
- **Fix:** A request that has waited in the queue for 60 s gets `overloaded`.
- **Cost:** Two readings of the clock per request.
- **Test:** `BinaryProtocolTest.refusesARequestThatWaitedTooLongBehindALargeOne`.
