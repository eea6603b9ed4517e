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
