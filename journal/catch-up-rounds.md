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
round. A site now asks for a round only while that is below three quarters of the rows so far. The rule on durations stays for rounds whose fixed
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
