# The progress of a heal, and its slowest node

## Problem

The status extrapolated the mean partition of the current round. A round ends with its slowest partition, though, and then come the drain of its postings, further rounds and the write-back.
So the console said "10 s left" with 50 to go, stood at 100% during the drain, and started again at 0%. It named no node.

The slowest node also sets the duration. A leader reads and joins each row for its followers, which costs about twice what a follower pays. On five sites of 40 machines, one node of half the speed explains 135 s instead of about 80.

## One estimate

`CatchUpForecast` runs on the coordinator, and needs nothing that the partitions did not already report.

| Part | Estimate |
| --- | --- |
| The round's rows | For each node, the remaining fractions of the partitions that it leads over their recent rate. The largest counts, and its node is the `slowest_node`. |
| The drain | 15% of the round's time, because it reports no progress |
| Later rounds | A geometric series. Its ratio is the source's rate of changed keys over the rate of rows, and at most the 0.75 at which the rounds stop. |
| The write-back | 30% of all rounds, until each partition has shown a rate |

The percentage is not the elapsed over the estimated time, which would fall whenever the estimate rises. It moves at the rate that would take it to 100 in the remaining time, so a longer estimate only slows it.
It stands still while a node makes no progress. A new coordinator starts from the share that the current step usually has.

**Wrong guess:** that the write-back's rate can be measured from its start. It first waits for the sweep of the tags, so its first rows suggested 941 s, with 8 to go.

In a loaded heal of three local sites, which took 46 s in four rounds, the estimates after 8, 17, 26 and 37 s were 52, 67, 29 and 28 s. The first 5 s had over 100, because the JVMs were compiling. The percentage rose evenly from 0 to 84.

## Slow nodes lead less

`StagingRates` compares the rows that each shard's partitions have staged in the last 3 s. A shard is slow if it is below 70% of the median both in total and per partition, and has over 6 s to go.
Both conditions are needed: a shard that has taken over partitions is slow per partition, and one that leads few is slow in total.

Its [weight](load-balance.md) is then multiplied by its ratio, again every 3 s while it stays slow, and does not rise before the admission. A round resumes at its last key under the new leader. At most one shard in eight is reduced, and a much slower one replaces the fastest of those.

| Option | Verdict |
| --- | --- |
| Give up all leaderships at once | Rejected. At the peak, a shard may be slow only because it is busy, and all its load would then overload its few peers. |
| Rates alone | Built first. On a slow link the rates are uneven by chance, and the moved leaderships made rows travel twice. A shard must now also report that a chunk has waited 250 ms for it. |
| Mark the shard as slow | Rejected. Its gateway would turn clients away. |

In the simulator, with five nodes of which one is 2.5 times slower, the transfer took 21 s instead of 26, and the whole catch-up 35 s instead of 45. That is one seed.
The simulator charges nothing for a leader's reads, so it shows only the part of the gain that comes from not waiting for the slow replica. **The gain on real machines was not measured.**
