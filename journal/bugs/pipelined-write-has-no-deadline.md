# A write on a binary connection could start arbitrarily late

- **Found by** a review of the code, and reproduced with a blocked worker in a unit test, not on real processes.
- **Symptom:** A write behind many large requests could start after its idempotency record had expired, and so repeat a retry that another node had applied.
- **Cause:** A connection's requests start in order, and each large one may wait 10 s for the worker. A request's deadline began only at the head of that queue.
- **Fix:** A request that has waited in the queue for 60 s gets `overloaded`.
- **Cost:** Two readings of the clock per request.
- **Test:** `BinaryProtocolTest.refusesARequestThatWaitedTooLongBehindALargeOne`.

## The socket buffer

That fix measured a request's wait from its read. A connection stops reading behind 64 waiting requests, or while its client does not read, so a write could wait
in the kernel for any time. HTTP had no limit at all: a write could wait behind any number of pipelined long polls.

- **Fix:** `ArrivalTracker` dates all input from the moment when reading stopped, until a read leaves its buffer partly empty, or reading has gone on for two checks 250 ms apart.
  Both protocols refuse a late write and close the connection, because the client's own socket buffer may hold more. A late HTTP `GET` is still served.
  A forwarded call needs no change: it [echoes its server's clock](paused-node-repeats-write.md), which covers both socket buffers.
- **Rejected,** by reasoning: Measuring each pause alone misses a backlog that is read between many short pauses. Ending a backlog only after a period without pauses
  would refuse a client that always pipelines.
- **Cost:** One reading of the clock per socket read. A connection that keeps pausing, and whose socket buffer is never empty for 60 s, is closed even if each request waited less.
- **Tests:** `BinaryProtocolTest.refusesARequestThatWaitedTooLongInTheSocketBuffer`, `HttpConnectionTest.refusesAWriteThatWaitedTooLongInTheSocketBuffer`, `ArrivalTrackerTest`.
