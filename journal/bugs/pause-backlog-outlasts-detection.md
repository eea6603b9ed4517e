# Requests from a long pause could pass as new

- **Found by** a developer, while reproducing an independent tester's report of new connections that waited 15 s on a saturated node.
- **Symptom.** In a unit test, a busy shard took all but the first 258 or so connections of a pause for new ones. Their writes could then apply twice.
- **Cause.** The detector assumed that each iteration accepts 16 connections. With epoll it accepts one.
- **Fix.** A stall ends only after one iteration per slot of the listener's backlog.
- **Cost.** After a stall of over 60 s, a node closes new connections for at least 4 s instead of 0.3 s, with Linux's default backlog.
- **Still open.** A saturated shard accepts slowly; no fix was attempted.
- **Tests.** `AcceptBatchTest`.
