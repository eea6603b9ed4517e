# A site with a CPU quota refused a load that 0.3.0 served

- **Found by** an independent tester of [the call windows](overload-collapses-site.md), before their release.
- **Symptom.** Three nodes ran for 15 ms of every 100 ms. With 12 clients of bulks and 6 of single writes, up to a fifth of the writes got `overloaded`. One such node was enough.
- **Cause.** A throttled loop is long however few calls it has, so the windows stayed at two calls. That removed group commit. Each bulk keeps at least eight operations in flight, so the queue exceeded its 2 s, and single writes waited in it too.
- **Fix.** A bulk of over eight operations uses no call window, since its own window follows its results. The windows of all callers of a shard allow at least 24 calls together, which is eight each in a site of three shards.
- **Result.** No write got `overloaded` in two runs with three throttled nodes, against 2,324 of 36,115 in one run before. One of the two had 105 operations with status 503, as some runs of 0.3.0 have. They served 968 and 1,275 writes a second, against 1,006; the tester measured 469 before, and 1,239 for 0.3.0. With one throttled node, no write failed.
- **Cost.** As in 0.3.0, only the gateway's admission bounds the number of concurrent bulks.
- **Tests.** `CongestionTest.largeBulksAreNotRefused` and `lightLoadOfASmallSiteIsNotRefused`.
