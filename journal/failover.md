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

Longest request in ms, as the range over the trials of one run. [guarantees.md](../docs/guarantees.md#failover) describes both setups.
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
