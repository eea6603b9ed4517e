# A resumed node applied old writes again

- **Found by** the developers, and reproduced by an independent tester of the known problems.
- **Symptom:** a node was stopped for 1,290 s, and its clients retried on other nodes. When it resumed, counters doubled and deleted records returned.
- **Cause:** an idempotency record lives for 630 to 1,260 s, but nothing bounded a write's age. Each timeout started when its step began.
- **Fix:** each step at which a write can wait bounds that wait to 60 s, on one process's monotonic clock.

| Where it waits | Check |
| --- | --- |
| A client socket, the listener's backlog, a connection's queue | After a stall, `StallDetector` marks each connection that may have existed during it, and the gateway closes it unserved. |
| The router, for a version, the catalog or the first sync | The dispatcher compares the time with the request's arrival. So does each write of a definition, which an independent tester found unchecked. |
| Between attempts, or for a channel | Nothing is sent past the call's deadline. |
| Between two nodes | A call echoes the time that its server last announced, and the server refuses an old one. |

- **Rejected:** halting after a stall, which leaves the node down without a supervisor. Stamping writes with the gateway's epoch, which
  misses socket buffers, because a resumed node may learn the current epoch before it reads them.
- **Limit:** a server cannot see time that a request spent before it arrived, such as in a client's proxy. A [suspension](suspended-machine-repeats-write.md) counts.
- **Cost:** after a stall of over 60 s, a node closes its clients' connections at their next request. A forwarded write waits one more round trip
  once in 20 s per pair of shards, and a call grows by up to 4 bytes. The time was not measured.
- **Tests:** `HttpConnectionTest.dropsRequestsThatWaitedThroughLongPause`; `WriteTest.writeThatWaitedThroughLongPauseIsNeverProposed`;
  `RetriedWriteTest.leaderDropsForwardedWritesThatArriveLate`.
