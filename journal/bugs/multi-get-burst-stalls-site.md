# A burst of multi-gets, or of queries with `fields`, stalled a site

- **Found by** an independent tester of the fix for [concurrent reads](concurrent-reads-exhaust-heap.md).
- **Symptom:** hundreds of such reads of megabytes each delayed all writes by seconds, and some got `no_quorum`.
- **Cause:** these reads hold no record between events, so they had no reservation. But all reads that one barrier had released were rendered in one iteration, before the shard polled its network again.
- **Fix:** `RenderQueue` counts the records that they read. After 128 KiB in one iteration the next reads wait, holding no record, and check their replicas again before they run. It replaces the queue of large gets. Gets, multi-gets, their checks, held reads and queries take turns.
- **Cost:** a shard that other requests saturate gives these reads 128 KiB, or one read, in each iteration. A read that has waited 4 s gets `overloaded`. One read is still rendered in one step.
- **Tests:** `LargeQueryTest.burstOfMultiGetsIsRenderedInBoundedSteps` and `burstOfQueriesWithFieldsIsRenderedInBoundedSteps`.
