# Slow requests just after a catch-up's admission

## Problem

In some heals under load, requests took seconds for a few seconds, and some failed with `overloaded`. [Earlier work](heal-latency.md) suspected the compilers. A phase's percentiles could not say when it happened.

## Method

Every timed phase of `curie bench` now has a timeline by second. We laid it beside each node's log, its metrics by second, a CPU profile and the JVM's log of deoptimizations and safepoints.
Three sites of one node shared three cores of a loaded machine. They ran the registry's mix on 100,000 records at 14,500 operations per second, which is half their saturated rate, with a split of 20 s. Each figure is one run.

The spike began with the admission. Its worst second had a p99 of 2.9 s, and 11,474 requests failed.

**Wrong guess:** deoptimization. About 600 methods are deoptimized when the transfer starts, and the p99 then reaches 200 to 300 ms. In the spike, the share of unoptimized code was 21% against 18% before, and no safepoint took over 112 ms.

## Three causes

Each showed only once the one before it was removed.

| Cause | Evidence | Change | Worst p99 afterwards |
| --- | --- | --- | --- |
| The deltas that arrived during the last round were replayed as foreground work | That round took 18 s. Remote writes went from 7% of the shard's time to about 70%. | The [replay is paced](replication-lag.md) | 3.1 s, of pages |
| Pages that must read their records starved | `RenderQueue` read 128 KB per iteration, and the busy shard had 25 iterations per second. 523 pages per second waited there. | The budget grows with the length of an iteration, up to 8 times | 2.0 s, of writes |
| Every query resolved the ended tags of the same few leaves again | `TagStates.resolve` took 18% of the shard's time, while the sweep went through the index in key order | A leaf whose tags a query has resolved is merged in the next batch | 0.34 s, and 0.84 s at 19,000 operations per second |

## What remains

**The spike is smaller, but not gone, and the last row proves less than it seems to.** No request failed in its two runs. But their last rounds took under 1 s and 2.3 s, so they left little backlog.
The `registry` workload also ends its heal phase at the convergence, which was then only 1 to 2 s after the admission. In both runs, the last second was the worst, so the peak may have come later. The `heal` workload continues through the write-back.

At 19,000 operations per second, the three cores were saturated before the admission. It then adds three kinds of work at once:

| Work in the 1.5 s after the admission | Share of the shards' time |
| --- | --- |
| Resolving ended tags | 7% |
| Promoting prepared records in the cache | 6% |
| The write-back | 4% |

One run of `bin/bench-heal` did cover the write-back: two sites, 390,000 records and 10,000 operations per second. The p99 was 0.54 and 0.78 s in the two seconds after the later admission, and under 0.15 s for the remaining 13.
The earlier admission, on the other site, showed at most 0.3 s. The start of the transfer reached 0.63 s. No request failed.

The next step is to let the write-back wait while the queue of requests grows, and to measure on idle cores.
