# Rounds of a catch-up, and its cliffs

## Problem

A catch-up had one pin. The writes made during its transfer waited in the stream, and were replayed after the admission. In a profile
of 2 sites x 3 nodes at 17,000 operations/s, that replay took 29% of a shard, against 7% normally, and gained 15 s of lag in 24 s.
Requests wait for an admission, so no share of background time could limit it. Three more faults had the same effect on a long split:

- The change index was bounded by writes. With the bound lowered to 20,000, 30,000 writes to one key made its partition send all 27,932
  records, and nothing reported that. At the real bound, 444 writes a second to one partition for a week would do so.
- Each partition had its own window, of 128 KiB at 1,024 partitions. A full sync of one, 0.8 GB, needed 490 s at 80 ms.
- One restarted source replica discarded the staged rows of all partitions.

## Rounds

| Option | Outcome |
| --- | --- |
| Pace the replay at 1.5 times the origin's epoch rate | The earlier design. It paced epochs, not work. Deleted. |
| Admit each round | Not built. Each admission needs its write-back before the next transfer, and a barrier among the neighbors. |
| Stage every round, and admit only the last pin | Chosen. A round of 67.9 s was followed by rounds of 4.5, 0.9 and 0.5 s, and the lag was under 1 s within 0.02 s of the convergence (80,000 keys, 1,000 operations/s, one busy machine). |

**Wrong guess: one causal context serves all rows.** The plan was to let a newer row replace an older, and to join all of them in the
last pin's context. But in a symmetric heal the source admits the receiver's own writes between two pins. An old row lacks them, the last pin covers them,
and the join would delete them. Sending those keys again would repeat the whole transfer. So each row is joined in the context of its own pin.

**Wrong guess: stop when rounds stop shrinking.** It terminates, but too late. In a simulated heal whose slow receiver got far fewer rows a second
than the source wrote, the second round had not ended after 300 s. The source's status already says how many deltas it has applied since the pin, which bounds the next
round. A site now asks for a round only if it expects fewer than three quarters of the rows so far. The rule on durations stays for rounds whose fixed
cost exceeds the target; it tolerates one long round, because an outage causes one.

The stream starts at the first pin and never moves to a later one. It costs the link the same writes twice, but any round can then be the last.
Moving it could also skip deltas of a neighbor that the source had received first, and stall that neighbor's stream until the admission.

A scan of the change index costs the same for every round, however few keys it finds. Rounds of at most 4,096 deltas per partition take their keys from the
backlog instead. That gain was not measured by itself.

## Neighbors

| Option | Outcome |
| --- | --- |
| Each site runs its own rounds, and waits before admitting | Not built. The last pins of two neighbors could be a minute apart, and one would have to replay that minute to see the other. |
| Start a round when a neighbor's pin is newer | Not built. Two sites with long rounds would alternate forever. |
| Numbered rounds in lockstep; all repeat if one asks | Chosen. |

The wait for a neighbor was 60 s, and is now unlimited while that neighbor receives rows. The price is that a neighbor's full sync delays this site's heal.

A heal from the backlog has no rounds. There a site paused once its neighbor lagged by 2.5 s, which by definition misses a bound of 2 s; a simulated
replay with 60% loss to one neighbor showed it. Sites now publish what they have staged, and none replays beyond what its neighbors can admit at once.
`CatchUpRoundsTest` checks each second that neighbors see each other within a second.

## The cliffs

| Problem | Options | Chosen |
| --- | --- | --- |
| Counting the keys of the change index | A read before each write; a periodic scan; RocksDB's size of the range, which includes replaced values until a compaction | An UltraLogLog sketch of 256 bytes. Writes stay blind, and 5% is exact enough for a bound. |
| A straggler's window | A window for the whole link, which needs a protocol between the nodes | One per shard and receiving site, in equal shares, so a stalled partition cannot hold it. The last partition gets 4 MiB, 32 times as much. |
| A lost pin | Serving it from a follower, which fails when all replicas have restarted; a new pin for one partition, which is no consistent cut | A new round. The receiver remembers each pin's range of keys, so it also works from another site. In the simulator, two restarts of all source nodes repeat fewer than 20 of 600 rows. |

## On separate machines

5 x 3 virtual machines of 8 cores, 4 shards, 48 partitions, 6 GiB of heap, 256 MiB of cache, TLS, 80 ms, and 75 Mbit/s across the split. All 2.25 million
records of 2 KB changed on both sides, and fitted in the page cache. Each run is single, and each build also has unrelated changes. No checked answer was wrong.

| Run | Load | Outcome |
| --- | --- | --- |
| 1 | 56,250 operations/s, which saturated the one client machine | 19% transferred after 140 s, at the least share on every shard. With the load stopped, 2.1% a second at 49 µs of shard time per row, near the link's limit. |
| 2 | 25,000 operations/s, of which 11,250 are writes | Used for the fixed shares below. |
| 3 | None | 117 s; 87 s for the smaller side. Sites equal. 10 leaderships lost, and a visibility of up to 6.4 s (p99 2.5 s). |
| 4 | As 2 | First round 494 and 519 s, no failure, write p99 73 to 185 ms against 48. Then no round, but a replay: p99 0.5 to 1 s, later allocation stalls and 69,967 failures. Stopped at 662 s. |
| 5 | None; 700,000 records of 848 bytes, beside run 3's final comparison | 37 s, no leadership lost, visibility at most 1.5 s. |

In every run that logged it, neighbors admitted within 0.2 s of each other. In run 3 the same rows took one node 154 s of shard time and another of its site 327 s; that one lost a
core to other guests. Runs 3 and 4 overlapped in time, on different machines. We did not find the cause of run 3's elections and visibility.

**The share.** Late requests come in bursts even with no background work. Each burst cut the share by 30%, so it never left its minimum. The cut now follows the fraction
of late requests, as in DCTCP. In the same commit, reads on other threads stopped pausing the other classes; they had taken a third of the share. Point reads from a pin also began to cache their blocks,
since over half of the source's CPU had gone into loading and decompressing them. The separate gains are unknown. Run 2 tried each share for 30 s or more:

| Share | MB of rows a second, in three sites | Write p99, ms (60 to 80 without a heal) |
| --- | --- | --- |
| Controlled, mostly 0.15 to 0.4 | 3.0 to 3.8 | 100 to 115 |
| Fixed at 0.4 | 4.1 to 6.1 | 215 to 240 |
| Fixed at 0.8 | 4.2 to 7.5 | 450 to 535 |

The rows have 880 MB, so no share meets 120 s on these machines, and none that was tried meets 1.5x. Under load a row takes about 90 µs of the shard: 39% to read the record, 30% for postings
and other derived data, 24% to decode and join. Three cores per node were idle, so the [next step](heal-throughput.md) was to read and join on those.

**Wrong guess: deltas predict the next round.** Run 4's first round left about 3.3 million deltas, more than its 2.25 million rows, so no round followed. But most writes go to a tenth of the keys.
The estimate is now scaled by the ratio of distinct keys among the deltas that have arrived. That has run only on one machine: 2 sites, 50,000 records, 6,000 writes/s. Rounds took 27, 19, 12, 10 and 8 s,
where they had stopped shrinking; the replay took 11 s, and no request failed.

On that machine, 150,000 records healed in 14 s from the page cache, and in 39 s with it evicted twice a second.

## Thresholds

A site is another's **neighbor** from when it admits that site's epochs within 2.5 s until it takes more than 15 s.

An actor whose link has just returned, or that has fallen 50 epochs behind, is admitted no further than every neighbor has staged. All partitions of a
shard wait while 3 MiB of large records are in flight to one site.

A partition offers at most 16 epochs beyond those that it has applied, unless they hold few deltas, and none beyond the epoch that reaches 1 MiB. So a slow one slows the replay of a backlog.
