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

Without a lag, each applied entry admits two queued writes, so the queue drains in a few commits and cannot refill the log at once. It counts against the
bound on unapplied bytes. In `SlowStoreTest`, 500 writes/s go to a store that takes about 190, and a read took 339 ms. Writes that are proposed in the first 100 ms of a
burst are still bounded only by their bytes.
