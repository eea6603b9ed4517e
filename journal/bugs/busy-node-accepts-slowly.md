# A saturated node accepted connections slowly

- **Found by** an independent tester of overload.
- **Symptom.** 400 new connections to a saturated node waited about 15 s.
- **Cause.** With epoll, Netty takes an accepted socket's descriptor for the size of a short read, and so accepted one connection per iteration of the shard's loop.
- **Fix.** The listener's allocator ignores the size, and one iteration accepts the whole backlog.
- **Cost.** None was measured.
- **Test.** `AcceptBatchTest.oneIterationAcceptsAllWaitingConnections`.
