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
soon held all of the clients' requests. A retry budget in the client ended it; [figures-0.1.0.md](figures-0.1.0.md#faults) has the
result. A first budget of 1,000 retries failed 833 requests during one stall in a heal, so it is now 20,000.

## The second round of measurements

All runs are on 5 x 3 machines, with every key changed on both sides. Each is a single run, and each build also has unrelated changes.

| Run | Cores, keys, operations/s | Build | Outcome |
| --- | --- | --- | --- |
| 1 | 4, 1 million, 25,000 | `192007b` | Transfer 200 to 260 s; not converged after 590 s. 730,706 failures by 377 s, mostly `overloaded`. |
| 2 | 4, 1 million, 25,000 | `17593af` | Transfer 55 s, but one site stayed at 99%. 3,005 `overloaded` just after the admission. Stopped. |
| 3 | 8, 2 million, 50,000 | `714d06e` | Two sites admitted at 55 s and were overloaded; the transfers from one of them slowed tenfold. 1,063 failures. Stopped at 160 s. |
| 4 | 8, 2 million, 50,000 | `634d83f` and a part of the next | 296 s, sites equal. 5,634 failures; p99 up to 34 s. |

### Failed requests

An earlier heal on one machine had failed 4,816 requests whose codes were not recorded. The same command on separate machines failed none,
but its split left few pending rows, and its 1 GiB heaps had 3 to 101 allocation stalls each. Run 1 shows the likely cause. An index page
checked each hit that had a pending row, at about 100 µs each; even limited to 4,000 a second they took 30% of a shard. Overloaded nodes shed
requests, and the client's retry budget ran out.

A machine that is saturated before the heal still fails requests. Two sites on 4 cores, with 200,000 keys at 2,500 operations/s, failed 14,743
with `overloaded` and 145 with `outcome_unknown`, all in the 35 s after the admission. In its first 8 s a node spent 18% of its CPU on compiling, 13% on
rows, 10% on checks and 3% on scanning postings. Every read and write of a pending key must join it, and no share limits that.

| Option for pages | Outcome |
| --- | --- |
| Return short pages with a cursor | Not allowed: a page is short only at the end. |
| Work out during the transfer which rows change a term | Not built. It reads and joins every record twice. |
| Check within a budget, and omit the other pending hits | Chosen, until [prepared records](prepared-records.md) replaced it. A page that reports `indexing` may miss keys. When most keys are pending and the shard is busy, it misses most of them. |

### Visibility

| Cause | Fix |
| --- | --- |
| The 61 s that we had reported included sites across the split. The probe counted them from the admission, when they still had to replay the writes made during the transfer. That is probably why waiting 45 s for neighbors had gained nothing. | They count once their lag is under 1 s. That time is now `lag_recovery_seconds`. |
| A site waited only 5 s for its neighbors' transfers. | It waits 60 s, and only for sites that admit its epochs promptly. |
| In runs 1 and 4, one site was invisible to its neighbor from the moment of the heal. Connections that outlived the cut delivered a few more epochs to one of them. It admitted those, and the other could not get them, because its streams continued beyond the gap. | No site goes beyond its neighbors for a returning origin before the catch-up. |

The last one took three attempts. The first recognized a returning origin by its lag, which an update from the time of the cut hides. The
second recognized it by a link that had just come up, but the last queued update says that the link is down. `HealingTest` reproduces both; the
third attempt has not run on separate machines. With 3 sites on 4 cores, 16,000 keys and 200 operations/s, the worst visibility was 1.2 s
and no request failed; the write p99 was 150 ms, against 45 ms before the split.

### The CPU, again

| Finding | Change |
| --- | --- |
| With a tolerance of 1 ms, the share stayed at its minimum on any busy shard (run 1). | The tolerance follows the shard's normal timer delay. |
| All receivers chose the same source (runs 1 and 3). | They spread over equivalent sources, and wait up to 2 s for their links. |
| Entries of other leaders used up a source's whole share, so it stopped sending (run 2). | Transfers have their own, higher priority, and a site admits only after the transfers from it. |
| The partitions' stop-and-wait pace replayed at 1.3x at best, in bursts (run 1). | The coordinator paces each epoch, by the origin's interval. A fixed 14 ms would be 7x for a large site. |
| Leaders reread 512 unprunable floors per partition five times a second during a split. | Steps shrink to 8 while they prune nothing. |
| Rows filled the write buffer, and lags reached 4 s with writes stopped. | Applying pauses at two thirds. |
| A pin lacked deltas that the source had received but not applied, and its neighbor had dropped them, so a second catch-up followed. | While a site is cut off, the backlog keeps what connected sites have not applied. |

### The times above are lower bounds

On 5 x 40 the benchmark reported a heal after 298 s, while the status showed rows being applied until about 400 s. Its check for `indexing`
was an unordered page of one key, which a single shard answers. It now asks every partition. Runs with one shard on three nodes are not affected.

## What still misses

- **The admission overloads a busy site when nearly all keys are pending.** In run 4 throughput fell to a quarter for 15 s. We have no profile
  of those seconds. A minute later, in run 3, a saturated shard spent 21% on streams and their replay, 19% on rows and 9% on checks. Lowering the
  least share from 15% to 8% did not help. One cause was the omission of hits: until some rows were applied, a page scanned its whole term.
  A shard now gives up when fewer than one hit in eight is usable. With 200,000 keys at 2,000 operations/s, on two sites that shared 5 busy cores,
  the worst 10 s of pages had a p99 of 1,053 ms instead of 1,614 (normal: 5 to 8), in one run each. Terms are ten times larger at full size, where
  this has not run. A profile on that overloaded machine showed applying at half of the shard's CPU time although requests were late, so the
  next suspect is the share itself. Two fifths of the applying was the point lookup of each stored record, which a cursor in key order could replace.
- **A slow follower cannot slow the leaders of its partitions.** Each shard adapts only its own steps.
- Counting the replay against the background share was rejected: under a steady remote load above that share, rows would never
  be applied.
