# Failover within a second

## Problem

The history check's probe had measured about 0.6 s, but it used a surviving node directly and a light load. The `failover` workload
measures what a client sees: the longest request for a key that the failed node led. With it, **every** trial took more than 1 s.

## Causes

| Cause | Cost | Change |
| --- | --- | --- |
| Two followers' pre-votes crossed. The lower node took precedence only within one tick, so under load both yielded. With 25 elections at once, one nearly always did. | A second election timeout | Precedence lasts 400 ms, and the timeout is 400 to 500 ms instead of 400 to 600 (`a6e33a5`) |
| The Java client waited 1 s for a paused node. | Over 1 s by construction | 500 ms (`a6e33a5`) |
| Each forwarded call had its own timeout, even to a shard that was known to be silent. | Up to 700 ms from the call's start | Silence is also counted per shard (`a6e33a5`) |
| During an election the live replicas refuse a read, which then tried the suspected one as a last resort. | 400 ms more, in simulated time | Such a call ends at the next tick (`05e2935`) |
| A restarted node asked for its leaderships once it had stored the log, before it had applied it. | Seconds, after the restart | It waits for its backlog (`cbbc950`) |
| A killed process refuses connections, but its followers waited for the timeout. | Up to 500 ms | A failed connection starts the pre-vote (`9e103d5`) |

The causes come from reading the code and from `FailoverScenarioTest`; the first three changes were not measured apart.

## Measurements

Longest request in ms, as the range over the trials of one run. Both setups are described [below](#release-010).
The builds also differ by unrelated speed work.

| Build | Five machines, pause | Kill | Longest write after a restart | One machine, pause | Kill |
| --- | --- | --- | --- | --- | --- |
| Before | 1,133 to 1,587 | 1,266 to 1,538 | 1,336 to 4,289 | 1,047 to 1,741 | 1,111 to 1,665 |
| The first four changes | 721 to 984 | 634 to 967 | 1,623 to 3,858 | 580 to 1,448 | 645 to 1,279 |
| All | 777 to 1,090 | 592 to 780 | 359 to 1,256 | 564 to 1,388, and one of 6,242 | 372 to 931 |

The first two runs on five machines were stopped after four nodes.

## What did not work as expected

- **The refused connection** should have cut a kill to about 150 ms, and does in the simulator. Real kills take 370 ms or more. The likely
  reason is that the kernel frees the 3 to 4 GiB heap before it closes the sockets: a kill took 0.8 s longer to return than a pause.
- **70% of the closed loop's throughput** was the workload's first default. An open loop at that rate, 14,300/s, had a p99 of 6 s before any fault.
  At 10,000/s, with the first four changes, failovers took 0.9 to 2.3 s and cold nodes caused `overloaded` and `no_quorum` errors.
- **Later trials are worse than earlier ones** on one machine, in all builds. Each kill leaves another JVM that is still compiling, and p99 before the fault grew
  from 10 ms to 200 ms or more. The trial of 6,242 ms was such a pause of the coordinator. It was not analyzed, and the shorter timeouts may have
  amplified it.

## Not tried

- A shorter election timeout. G1 paused for up to 240 ms in these runs, and once for 818 ms.
- Hedged reads. A query needs every partition, so it waits for the election whichever replica it asks.

## Release 0.1.0

The targets, with one node killed or paused at 70% load: its partitions serve again within 1 s, requests to other partitions keep their
p99, and the Java client reports no error. The first was met for kills, and for most pauses. The second was missed: p99 rose up to
twofold for a few seconds, while the waiting requests drained. The third was met unless the remaining nodes were short of CPU.

```sh
bin/curie bench -d DIRECTORY --workload failover --records 50000 --rate 7000 --warmup 40 --duration 4 --clients-per-site 2 --fault-program FILE
```

One site of 5 nodes with 1 shard each, 128 partitions and TLS, on AMD EPYC virtual machines. Cells are in ms, one value for each node in
turn, from one run. A star marks the coordinator.

| Setup | Fault | Longest request for a key that the node led | Longest query | p99 of other keys, before → during |
| --- | --- | --- | --- | --- |
| Five machines | Kill | 780, 776, 643, 592, 753 | 830, 785, 722, 681, 989 | 40 → 83, 43 → 74, 47 → 65, 30 → 37, 125 → 175 |
| | Pause | 981\*, 777, 952\*, 824, 1,090 | 1,060, 943, 985, 870, 1,138 | 52 → 110, 67 → 74, 63 → 117, 52 → 40, 311 → 233 |
| One machine | Kill | 456, 372, 458, 510, 931 | 488, 371, 516, 547, 2,748 | 24 → 18, 14 → 13, 260 → 42, 89 → 100, 766 → 295 |
| | Pause | 596\*, 564, 953, 6,242\*, 1,388 | 867, 780, 1,279, 7,328, 1,421 | 19 → 33, 16 → 32, 133 → 370, 158 → 4,061, 214 → 711 |

- **Five machines** of 2 cores, about 5 ms apart, at 7,000 requests a second. They sustained 10,600 in an open loop, but not 14,300. No request failed.
- **One machine**, whose 6 cores the nodes share, at 2,060 a second: 70% of the highest rate with a p99 of 20 ms. Nodes that were restarted earlier in the
  run are still compiling, which explains the later baselines. In the fourth pause, 5,386 requests failed with `overloaded` and 23 with `outcome_unknown`.

These runs killed no coordinator. With 3 nodes on 4 shared cores at 500 requests a second, that kill took 294 ms, three other kills 223 to 342 ms,
and three pauses 528 to 542 ms.

No answer was wrong. A pause costs the [election timeout](../docs/local-replication.md#timeouts); a kill is noticed once the kernel closes the process's sockets.
`curie check --faults kill,pause` also reports failover times, for a bulk of 128 keys sent to a surviving node.

## After the changes to the log, scheduler and epochs

Five machines of 2 cores again, with 3 GiB of heap and `--warmup 25`. A closed loop of 1,000 served 31,978 requests a second, so 22,400 is 70%.
The old runs had 7,000, on other machines, so the rows do not compare builds. Cells are ranges in ms over one run's trials.

| Build, rate | Fault, trials | Longest request for a key that the node led | Longest query | p99 of other keys, during over before |
| --- | --- | --- | --- | --- |
| 0.1.0, 7,000/s | Kill, 5 | 592 to 780 | 681 to 989 | 1.2x to 2.1x |
| | Pause, 5 | 777 to 1,090 | 870 to 1,138 | 0.7x to 2.1x |
| `77274bc9`, 15,000/s | Kill, 6 | 427 to 681 | 520 to 728 | 1.1x to 4.0x |
| | Pause, 5 | 999 to 3,189 | 1,020 to 3,174 | 1.8x to 3.5x |
| `42f225b8`, 15,000/s | Kill, 3 | 307 to 484 | 317 to 481 | 0.7x to 2.0x |
| | Pause, 4 | 905 to 1,192 | 976 to 1,402 | 1.3x to 6.6x |
| `bf941249`, 22,400/s | Kill, 5 | 409 to 759 | 438 to 922 | 1.7x to 4.6x |
| | Kill of the coordinator, 1 | 1,990 | 2,093 | 8.4x |
| | Pause, 5 | 1,077 to 1,482 | 1,402 to 2,136 | 3.0x to 5.0x |

No request failed, and no answer was wrong. Kills meet the second, except the coordinator's at 22,400/s. **Pauses miss it**, most of all the coordinator's (1,270 to 1,482 ms), and **other
partitions do not keep their p99**.

- In the 26 s after each restart, the p99 of queries was 2.4 to 3.0 s in the last run. Gets and writes were far less affected. `ReplicaSelector` does not know how
  far a replica lags, so queries probably wait for the restarted node; this was not confirmed.
- The trial of 3,189 ms had a p99 of 1.5 s before its fault. That run's client did not pre-touch its heap.
- The run of `42f225b8` was stopped early, because its rate was only 47% of the closed loop's.

## Waiting for the election

A timeline of one pause at 20,000/s showed where the time went. The election ended at about 0.6 s, but writes took until 1.1 s and queries until 2.0 s.

| Cause | Change |
| --- | --- |
| An election failed every barrier, and opened the circuit breakers. Each query then went through all replicas every 20 to 100 ms, repeating its other partitions too. Writes polled likewise. | A read or write waits at its replica until that knows a leader, for at most 400 ms. A write follows a newly named leader at once. A planned transfer no longer costs a retry delay either. |
| The client's retry could reach a node that had not called the silent one. That node waited another 300 to 400 ms. | A call that has not left, because its channel is unconfirmed, moves after 100 to 200 ms. |
| A follower that asked for pre-votes too early refused its rival, but asked again only 100 to 150 ms later. | It asks the rival again at once. |
| The lower node won all ties. One survivor led 40 partitions and another 25. | The parity of the last index decides: 30 to 35. |
| A query waits for the last of 26 random timeouts. | A peer's silence of 400 ms starts all its elections. In the simulator, a scan takes 380 to 436 ms instead of 426 to 533. |
| The client refreshed its topology once a second, perhaps through the silent node. | A request that is 125 ms late causes refreshes, and the client leaves a late node that has lost its leaderships. |
| Queries went to a restarted node that was still catching up. | [Weights](load-balance.md) |

Only the fifth change was measured alone, and on machines its gain is within the noise. The setup is again five machines of 2 cores with 3 GiB of heap, one shard each, 128 partitions, 50,000 records, TLS, and two clients. They served about 38,000 requests
a second in a closed loop, so 27,000 is 70%. A variant of the `failover` workload kept one open loop running and saved every latency, while each machine injected its faults at fixed times. The figures have
the workload's definitions. Builds also differ by unrelated work.

| Build | Fault, trials | Longest request for a key that the node led | Longest query | p99 of other keys, during over before |
| --- | --- | --- | --- | --- |
| `19aaace8` | Pause, 7 | 904 to 1,857 | 1,048 to 2,190 | 1.9x to 14x |
| | Kill, 2 | 320, 472\* | 383, 514\* | 1.5x, 1.7x\* |
| All but the fifth change | Pause, 7 | 761 to 964 | 764 to 1,056 | 1.3x to 4.1x |
| | Kill, 2 | 253, 566\* | 265, 541\* | 1.6x, 2.2x\* |
| All (`d85646b2`) | Pause, 4 | 683 to 820; 984\* | 723 to 878; 1,029\* | 1.3x to 3.5x |

A star marks the coordinator, which was also paused in each run. No request failed during these faults. The coordinator's 1,990 ms of the last section did not recur in either build; that trial had come after five restarts.

**Other partitions still lose their p99.** It stays normal until the election ends. Then half a second of queries and retried requests runs at once, on four nodes that are near their capacity.

| Attempt | Longest request | p99 of other keys | Verdict |
| --- | --- | --- | --- |
| None, at 22,400/s | 773 to 911 | 1.1x to 4.1x | |
| Ready queries run from one queue, in slices of 2 ms | 686 to 816 | 1.8x to 2.4x | Dropped: at 27,000/s it gave 2.4x to 4.8x, against 2.2x to 3.8x without. Merging, responses and the client's retries are not sliced. |
| Election timeout of 250 to 300 ms | 534 to 685 | 1.6x to 2.1x | Not adopted. It misses that target too, and stalls during heals already cost leaderships at 400 ms. |
