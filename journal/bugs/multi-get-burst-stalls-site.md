# A burst of multi-gets, or of queries with `fields`, stalled a site

- **Found by** an independent tester of the fix for [concurrent reads](concurrent-reads-exhaust-heap.md), on three nodes with 256 MiB.
- **Symptom:** under 600 clients with such reads of megabytes each, no small write completed within a second for 10.6 s (queries) or 12.6 s (multi-gets), and some got `no_quorum`.
- **Cause:** these reads hold no record between events, so they had no reservation. But all reads that one barrier had released were rendered in one iteration, before the shard polled its network again.
- **Fix:** `RenderQueue` counts the records that they read. After 128 KiB in one iteration the next reads wait, holding no record, and check their replicas again before they run. It replaces the queue of large gets. Gets, multi-gets, their checks, held reads and queries take turns, and a gateway keeps a quarter of its limit from these reads. In one run each, the gaps were 1.4 and 1.2 s, and no small write failed.
- **Cost:** a shard that other requests saturate gives these reads 128 KiB, or one read, in each iteration. A read that has waited 4 s gets `overloaded`. One read is still rendered in one step.
- **Tests:** `LargeQueryTest.burstOfMultiGetsIsRenderedInBoundedSteps` and `burstOfQueriesWithFieldsIsRenderedInBoundedSteps`.
