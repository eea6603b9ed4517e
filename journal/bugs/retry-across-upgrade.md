# Retries across an upgrade were refused

- **Found by** an independent tester of the fixes, which had caused all four cases.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An applied write's retry got 412 for its context of 0.1.0, and the client counted twice | The gateway refused a context before the partition looked for an outcome. A secret's rotation had the same effect. | The refusal is logged as a mutation, so an earlier outcome takes precedence. | `RetriedWriteTest.retryWhoseContextIsNoLongerAcceptedGetsTheFirstResult` |
| An applied `overwrite`'s retry got 422 | A new flag on the wire changed the digest. | The digest leaves it out. | `WriteDigestsTest` |
| A form with an empty set got 422 | The input had lost its type, which changed the digest. | It keeps the type. | `JsonWritesTest` |
| The second operation on a bulk's first record got 422 for good | Its group held an outcome with the whole bulk's digest. | That digest counts as the same request. | `IdempotencyTableTest.loggedRetryOfABulkFinishesItsFirstRecord` |

- **Cost:** a write with a bad context takes a log entry and a majority, and uses up its idempotency key like any other refusal.
