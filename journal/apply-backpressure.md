# Keeping a backlog of writes out of the log

## Problem

In seed 50250757 at `5c6451c4`, a healthy site started no epoch for 13 s, and a partition failed its reads. We expected a lost wake-up. Instead the store,
with a write buffer of 3 KB, was slower than the writes, and the leader applied its log 130 to 300 entries late. Writes took seconds but succeeded.
Read barriers expire after 1.2 s, and the seal's barrier then started again with a later index. The only bound on unapplied entries was in bytes.

## Options

| Option | Result |
| --- | --- |
| Let a leader's barriers wait without a limit | Not built. Epochs would advance, but a multi-get needs two barriers and holds that last 400 ms. |
| Refuse writes as `overloaded` | Not built. Any stall of the store would fail writes that can succeed. |
| A fixed number of unapplied entries | Not built. The apply rate varies a thousandfold. |
| **Queue writes before the log while applying lags by 100 ms** | Chosen |

The queue counts against the bound on unapplied bytes. In `SlowStoreTest`, 500 writes/s go to a store that takes about 190.

At first each applied entry admitted two queued writes, and an empty queue admitted all. A read then took 339 ms. But once slow nodes shed their leaderships, the
whole queue reached the successor before it could notice a lag, and reads took 1.2 s. So a leader now has a window of 64 unapplied entries. It doubles
with each commit while writes wait, and a lag resets it.

## Reads behind a congested store

`backlogThatShedsWritesRefusesNoRead` allows its reads 500 ms, and ran one seed. When an unrelated change moved that run, it failed, and its limit was first put on the median of ten seeds. That hid a real delay: of 300 seeds,
15 exceeded 500 ms, up to 1,160 ms. A trace of the indexes showed the cause. One follower needed a snapshot, whose retained buffers shrink the leader's write buffer to as little as an eighth. The leader then applied about 60 entries a second
instead of 300, so even the least window of 64 entries took a second.

| Option | Result |
| --- | --- |
| A smaller window, or one in bytes | Not built. The buffer shrinks after the entries are in the log. |
| A stalled replica refuses the read | Not built. Both running replicas are often stalled. |
| **A barrier that has waited 200 ms has its entries applied, with up to 1 MiB beyond the buffer's bound** | Chosen. The slowest of the 300 seeds took 252 ms, and the median fell from 223 to 187 ms. |

The delay keeps the backpressure: the leader still sees a lag of over 100 ms. A store that stalls for good uses the 1 MiB once, and reads then fail as before.

That change moved the run of `longerWriteBacklogFailsNoRequest`, which then failed. Of 100 seeds, 22 had failed a write before it, and 24 after it. Two more causes showed:

- A new leader serves nothing until it has applied its log, which took 900 ms. It may now use the reserve too. Alone, that made 30 seeds fail, but with at most 171 writes instead of 413.
- A leader that hands over still completes about 100 writes, and reported them as outside a burst. Gateways took their latency for a standing queue, and shed writes although none had expired. They now count as part of a burst.

Four of the 100 seeds still refuse writes, which have waited for the whole 4 s behind the shrunken buffer. In three others the backlog ends before the test expects it to.

## The reserve follows the buffer's size

The reserve was 1 MiB whatever the write buffer. In `WriteAmplificationTest`, a restarted replica's checkpoint thus grew to 11 times its target.
We first blamed the merge slices, but a bound on their writes changed nothing. The reserve is now at most one write buffer, which leaves buffers of 1 MiB or more as they were, unless a snapshot has shrunk them.

## The shrunken buffer

At ff665730, 17 of the seeds 1 to 100 fail `longerWriteBacklogFailsNoRequest`. In 13 a read takes 0.50 to 1.06 s, in 8 between 21 and 656 writes wait for 4 s and get `overloaded`, and in one the epochs stall for 1.5 s. No answer is wrong.
Each of these runs refills a follower from two successive leaders, but so do most runs that pass.

Without the shrinking, none of 200 seeds failed. A Raft snapshot now [releases its buffers](bugs/pins-and-refills-retain-write-buffers.md), with the same result.
