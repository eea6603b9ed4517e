# Flow control during a heal

## Problem

A heal should use whatever live traffic leaves of the link and the CPU. The first version had a fixed window of 24 MiB per pair of
sites, and a queue that gave catch-up steps 15% to 60% of a shard's time. Both failed under measurement.

## The link

With five sites at 3 Mbit/s, loading 100,000 records had not converged after 250 s, although the data needs about 40 s. The
status showed links going `one_way`, and a catch-up stuck at 0%. The window holds a minute of such a link. Statuses waited behind
the deltas, the receiver declared the link down after 700 ms and subscribed again, and the sender queued the same deltas once
more. Any link that is much slower than its window assumes does this.

| Option | Outcome |
| --- | --- |
| A smaller fixed window, or a configured rate | Not built. Each is right for one link speed only. |
| Statuses on their own connection | Not built. They would still share the link's queue, and live deltas would still wait behind rows. |
| A window that follows the queueing delay, as in LEDBAT | Chosen. The same load converged in 74 s. |

Two target delays give the priority: rows back off at 100 ms and streams at 300 ms. The streams' target cannot be much lower,
because a quiet stream is acknowledged only every 200 ms. A window grows only while it is at least half used, or an idle
stream would meet its next burst with the full 24 MiB.

## The CPU

The queue measured each step and paused in proportion. But the step that applies rows only proposes a log entry, which costs
nothing; the work comes at the commit. So every partition filled its pipeline at once, and 4 entries of 64 keys per partition
ran back to back. After the admission, the deltas that had been staged during the transfer also replayed at full speed.

Four changes went in together, with the new window, so their separate gains are unknown:

- Steps are spaced by the mean cost of the log work that they cause.
- Under live requests an entry applies 12 keys instead of 64, and an admission takes 4 deltas per partition instead of 64.
- A chunk has 32 rows instead of 128. A read of a pending key fetches and scans its chunk.
- During a split the change index is kept complete, so that taking a pin indexes almost nothing.

Two sites of three nodes on one virtual machine of 8 AMD EPYC cores, 30 Mbit/s, 300,000 keys, 3,000 live operations a second.
Two runs each, on four machines. Without a heal, the write p99 was 16 to 53 ms.

| | Before | After |
| --- | --- | --- |
| Failed requests | 18,606 and 28,652 | 0 and 0 |
| Write p99 over the heal | 21.5 s and 25.4 s | 205 ms and 103 ms |
| Query p99 over the heal | 21.5 s and 25.5 s | 1,146 ms and 728 ms |
| Heal | 76 s and 93 s | 143 s and 178 s |

## A pace that was too slow

The limit of 4 deltas or 4 epochs per admission broke steady replication on 5 x 40 machines. An admission there waits for the slowest
of 480 partitions, which takes longer than 4 epochs of 20 ms, so the lag grew by almost half a second each second: visibility p99
was 27 s after a minute. The number of epochs now follows the duration of the last admission. At a higher load, p99 was then 1.8 to
2.4 s. Small clusters had hidden this.

## Overload is flow control too

At three times the capacity for writes, throughput fell to 45% and stopped for seconds at a time. The servers shed correctly, but the
Java client retried each refusal until its deadline: one node refused 20 million attempts, and the partitions of that slowest node
soon held all of the clients' requests. A retry budget in the client ended it; [performance.md](../docs/performance.md#faults) has the
result. A first budget of 1,000 retries failed 833 requests during one stall in a heal, so it is now 20,000.

## What still misses

- **Latency after the admission.** For 20 to 50 s, p99 is several times normal, and that of queries far more. The staged deltas
  replay, the rows apply, and each index hit needs its record and its row. In this benchmark every key has a pending row, where a
  real split leaves 7%. An in-memory filter now spares the hits without a row; its gain was not measured by itself.
- **Visibility between sites that stayed connected** reached 61 s. A site that has admitted its catch-up writes deltas that depend
  on it. Its neighbor cannot show them until it has admitted its own and replayed as far, and a site waits only 5 s for its
  neighbors. Slower replay helps latency and hurts this figure. Waiting 45 s instead gained nothing (63 s, and a heal of 200 s
  against 189 s), so it was reverted.
- **A heal that starts while one side is still replicating internally** needs two catch-ups in each site, because the first pin lacks
  the deltas of the source's neighbors, and they have left the backlog. One such heal of 500,000 keys took 338 s.
- Counting the replay against the background share was rejected: under a steady remote load above that share, rows would never
  be applied.
