# Measuring one node at its real size

## Problem

Nearly all figures came from 500,000 cached records, but a registry's node holds 30 million, in 52 GB. Three replicas of that do not fit one
test machine, and a load takes over 20 minutes, which `curie bench` repeated for each run. The first run near that size used a patched build and a driver that checked no answers.

## A site of one node

| Option | Result |
| --- | --- |
| A replica count in the configuration | Rejected. An operator could copy it into production, and every rule of placement would depend on it. |
| **A first layout with one replica if the site has one founder** | Kept. A server accepts it only with the system property that `curie dev` sets, and on a loopback address. `node.add` refuses such a site, so the rebalancer never has a target. |

Two places had assumed a second member. `RegisterClient.startRound` evaluated a round only when a remote reply arrived, so with one member it finished at its retry,
and shard 0 held writes for up to 400 ms. `Bootstrap.pollLayout` divided by the number of other shards; a first trial with two shards hid that.

## Reusing a table

| Option | Result |
| --- | --- |
| Derive the records from the seed | Rejected. It is wrong after the first run's edits, whose outcome depends on timing. |
| Save the oracle in a file | Rejected. It grows with the table, and an interrupted run invalidates it. |
| Scan the table into the oracle | Rejected. At the export's 34,000 records/s, that takes 15 minutes. |
| **Read a sample, and check only its keys** | Kept. The oracle already ignored the keys of other processes. A sampled record enters it as one acknowledged write, with all values of its conflicts. |

The sample also has ids that the run will create, and reading them proves their absence. So the binary search for the end of the ids affects only the workload, never a verdict.
A fault in a record outside the sample is found only if the final `verify` shows it.

## The default shard count

`curie init` used 4 shards on any machine. In a bulk load on 8 cores, those four threads were saturated and did 72% of the node's work, and 7 shards loaded about 1.4 times as fast, in noisy single runs.
The default is therefore three shards for four cores. The limit of 12 is a judgment: sockets grow with the square of the count, and no run has compared more than 8 shards.
The command usually runs on another machine than the nodes, so it has `--cores` and prints its choice.

## What remains

The first load still models every record, so 30 million need a large heap in `curie bench`. Restricting that run to the same sample would remove it.
Only the registry workload, in one process, can reuse a table.
