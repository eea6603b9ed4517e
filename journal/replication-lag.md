# Replication beside slow machines

## Problem

Release 0.3.1 survived a dead node well, and a slow one badly. On a site of 40 machines the lag grew without bound while the mean utilization was under 65%, and then a catch-up overloaded every site.

`ReplicationLagBenchmark` reproduces that in the simulator, with 5 sites of 12 nodes and 48 partitions. It splits the lag into stages. In the scenario *two*, everything was staged within 1.3 s,
and then waited 11 s for its admission. Five feedback loops were found:

1. **A small window per round.** An admission covered at most 300 ms of merging, and less under two further rules, for the background share and for growth. A leader offers nothing while it merges, so only half of the epochs admitted anything.
2. **Shedding shrank the window.** The budget assumed three replicas per leader. A healthy node that took over the leaderships of slow ones got a third of its window.
3. **The stream took a slow shard for a congested link,** and its window fell toward 2 KiB per round trip. Unsent deltas of a hot key were up to 5.3 s old.
4. **One shard's estimate started a catch-up for its whole site,** after any interruption of 3 s.
5. **A stalled partition counted as a cut.** After 3 s of silence, its sources kept only 256 KiB of backlog.

## Experiments on ebdf0299

Each rule was tried alone, behind a switch. A cell is the lag after 20 s and the p99 of the visibility, in seconds, for seed 1.

| Change | three | two | hot |
| --- | --- | --- | --- |
| None | 7.7; 6.7 | 12.2; 11.1 | 10.6; 9.9 |
| No lockstep between sites | | 12.2; 11.1 | |
| Epochs skip the slow partitions' releases | | 12.1; 11.9 | |
| The stream's window ignores the shards' delays | | | 10.1; 9.6 |
| Offers during a merge | 6.0; 5.1 | 11.4; 10.7 | 9.6; 9.0 |
| A window of 600 ms, and no other rule | 1.1; 2.9 | 1.8; 3.7 | 3.7; 3.4 |
| No window at all | 0.9; 2.6 | 1.8; 3.8 | 2.2; 5.7 |

**Wrong guess:** that the wait for the slowest release was the cause. Skipping it raised the epochs from 3.4 to 5.9 a second, and left the lag at 12 s.

| Other design | Why not |
| --- | --- |
| Unbounded admissions | They gained at most 1.5 s, and failed three times as many writes at saturation. Queries must wait for whatever is visible. |
| Hidden versions on arrival | The store has one hidden generation, and a stream needs one per unadmitted epoch, in records, postings and counts. With one, the flip waits for the slowest merge again. |
| Hybrid clocks with a stable frontier | They order a client's operations by metadata that it carries, which Curie's promise of causality does not need. The frontier is still a minimum over all partitions. |
| Revoking a silent partition's grant by timeout | A clock would decide safety. |

## The admission window

A shard's leaders together offer what the shard expects to merge in 600 ms, counting its actual replicas per leader. The rules for the background share and for growth are deleted.
The window is at most four times the deltas behind the estimate, so that a cold estimate cannot admit seconds of work.

**Wrong guess:** that larger admissions delay requests because they are loaded in one step. With the new window, a write and a get in `LargeAdmissionTest` took 22.7 ms against a limit of 20. A trace showed no step above 1 ms.
The cause was the rule that lengthens the slices of an overdue merge by up to 10 ms: it did so also on an idle shard, where slices of 0.3 ms already give the merge nearly all the time.
The extension is now at most three times the shard's other work, which still gives a merge 80% of the shard.

## The pace of a drain

**Wrong guess:** that the window alone is enough. A backlog was then replayed in full windows, one after another. On real nodes at half of their capacity, merges rose from 7% to 70% of a shard for 3 s, and 11,474 requests got `overloaded`.
`OverloadTest` showed the same, with requests of 340 to 500 ms.

So an admission is paced again, but by a rule that cannot fall behind: 1.5 times the epochs that were sealed since the last admission, and further ones by the shard's spare time.
It counts epochs, because every batch names the newest seal, whereas the count of the source's deltas is as old as its last status. An interval counts as at most twice the previous one, so the first admission after a cut is small, and rare admissions on a slow site still keep up.

The background share was tried as the spare time first. It decays to a tenth while no background work runs, and *cut* still had a lag of 12 s after 20 s. The measured idle time replaced it.

## Gaps

The rule about interruptions is deleted. A delta costs about 35 µs and a row 140 µs, so a catch-up is cheaper only above four deltas per key. An epoch is a gap if it exceeds the memory or 3 s of merging.

An estimate can precede a slowdown, and `StalledEpochTest` fails three queries without a limit on the count. But a limit of 8,192 deltas for every epoch would make gaps of the live epochs of a bulk load.
So it applies only to an epoch whose seal follows 3 s without one.

A source keeps its full backlog for 30 s of silence. Scenarios of the simulator and small local clusters keep 3 s, because their splits are short and must still reach the catch-up.

| Scenario | Before | Now |
| --- | --- | --- |
| *gap*: some partitions have no majority for 5 s | A lag of 5.6 s after 20 s | 0.9 s |
| *silence*: the same for a hot key, for 6 s | A catch-up, and a p99 of 8.1 s | No catch-up, and 6.5 s |
| *cut*: a split of 20 s | Three catch-ups. The lag was normal within 10 s, and the writes' p99 57 ms. | None. It is normal within 15 s, and the p99 is 19 ms. |

## A hot key

With the window alone, *hot* still reached a lag of 8.5 s. Two more changes together took it to 1.9 s.

**The estimate.** Requests merge a hot key's deltas before the background does, and those deltas were not counted. So each of them was expected to cost as much as a cold key's.

**The stream's window.** An acknowledgment now says how long the receiver held the last run, and the sender adds its own shard's delay. A tenth of that time still counts as queueing, as for the rows of a catch-up, so that a receiver which is seconds behind slows its source.
The subtraction never lowers the least round trip, or later samples would look like a queue. A status releases bytes, but gives no sample.

A new subscription starts with its partition's share, unless it follows a cut or lags by over 20 epochs. That share can be megabytes, which a slow link took half a minute to deliver before the window had shrunk.
So a queueing delay now first cuts the window to the bytes in flight.

## Offers during a merge

A leader offered nothing until its last admission was committed and merged. With slow logs, that lets only every second epoch admit anything. It now goes on while the unmerged deltas need little time.

| Unmerged time allowed | *disk*: visibility p99, s | *disk*: page p50, ms | *hot*: failed writes of 40,000 |
| --- | --- | --- | --- |
| None | 2.24 | 29 | 0 |
| 75 ms (chosen) | 1.56 | 152 | 0 |
| 200 ms | 1.53 | 142 | 84 |

A replica still merges one admission at a time, because overlapping merges would give the replicas different positions in the change feed.

## The lag by stage

Each shard reports once a second how far its slowest leader has come in each stage. The coordinator turns those epochs into ages with the origin's own times in the epoch summaries, so clock skew plays no part.

## Results

The simulated scenarios ran for 20 s. None started a catch-up, and no page failed in the first three rows.

| Scenario | Seeds | Before | Now | Target |
| --- | --- | --- | --- | --- |
| *three*: final lag | 5 | 7.0 s | 1.1 to 1.9 s; no failed write | 2.5 s |
| *two*: final lag | 5 | 12.1 s | 0.7 to 1.1 s; no failed write | 2.5 s |
| *hot*: final lag | 5 | 10.7 s | 1.1 to 1.7 s | 2.5 s |
| *hot*: failed writes | 5 | | 0, 0, 0.4, 0.8 and 0.9% | 0.5%, **missed** |
| *disk*: visibility p99 | 1 | 2.49 s | 1.56 s | 1.5 s, **missed** |
| *bulk*: visibility p99 | 1 | 27 s | 7.4 s | 6 s, **missed** |
| *busy*: writes that ask the register | 1 | 54% | 20% | Under 20%, **borderline** |
| *nodes100*: visibility p99 | 1 | 0.64 s | 0.47 s | 0.5 s |

The single seeds predate the last changes to the weights. The register's load still grows with the site, from 1,300 requests a second at 40 nodes to 2,600 at 100.

These ran on processes, once each, on three cores of a busy machine:

| Fault | Result | Target |
| --- | --- | --- |
| One of three links has half of the bandwidth that it needs | A lag of at most 1.5 s | 2 s |
| A cut of 20 s, at 60% of a core | Drained within 4 s, with no failed request | 20 s |
| Two of six nodes have syncs of 1 s | 22 s in the first half minute, then up to 7.5 s, and 0.3 s after the evacuation | 10 s, **missed** at the onset; then 1 s |

Not measured: the site run on separate machines, and a node with slow links on processes.
