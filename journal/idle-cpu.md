# CPU time of an idle node

## Problem

The target is 2% of a core. A profile showed no expensive function: a shard wakes about 130 times a second, and
`epoll_wait`, `send` and `recv` take 37% of the time. The outliers were the coordinators, whose 20 ms timer added 50 wake-ups a second.

## Changes

- The coordinator ticks every 50 ms, in the same wake-up as Raft. Its 20 ms timer runs only while there is work or a new leader to announce.
- A leader that finds no counter floors to prune looks again after 2 s instead of 200 ms. The empty scan was 3% of the profile.

Raft's heartbeats, the statuses between sites and the transport's acknowledgments are most of the rest. They set the
failover time, so they stay.

## Results

Two idle clusters of 5 x 3 nodes ran side by side, at a load average of 27 to 39 on 32 cores. The figures are percent of a core over
60 s, from the scheduler's statistics of all threads, as before / after. The two changes were not measured separately.

| Minutes since the start | Mean node | Shard thread | JIT compiler | Median coordinator |
| --- | --- | --- | --- | --- |
| 4 / 8 | 2.30 / 2.27 | 1.93 / 1.68 | 0.21 / 0.44 | 2.91 / 2.92 |
| 11 / 15 | 2.05 / 1.91 | 1.83 / 1.68 | 0.05 / 0.07 | 2.59 / 2.23 |
| 12 / 16 | 2.02 / 1.90 | 1.83 / 1.69 | 0.04 / 0.06 | 2.53 / 2.25 |

The mean meets the target once the compiler is done, which takes over ten minutes because idle code reaches its thresholds slowly.
A coordinator still misses it.
