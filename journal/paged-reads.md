# Reads that span partitions

## Problem

Queries, scans and the change feed cover all partitions, must not ask more shards than they need, and must resume on any
node after replicas fail or move.

## Cursors

A cursor is the set of unvisited partitions, the group of partitions in progress, and the last hit. Hits have an order
that no placement affects, so a group that one shard served can be split over several after a failover, and merged.
That made one loop serve every case: an ordered query is one group of all partitions, and a scan is a query with
empty terms.

| Option for unordered pages | Outcome |
| --- | --- |
| One partition at a time | A small cursor, but a seek per partition and up to a thousand rounds for a rare term. Not built. |
| One shard at a time | About 60 rounds in sequence for a rare term at 40 nodes of 4 shards. Not built. |
| All shards at once | Reads up to 60 pages to return one. Kept for ordered queries, which need it. |
| The local shard, then as many as its hit count suggests | Chosen. A first page of a frequent term makes no call at any site size, and a rare term takes two rounds. Figures are in term-routing.md. |

A shard may end its reply early, at 2,048 keys, 256 records or 4 MiB, and says how far it got. The gateway merges up to
the least such position and asks again. That one rule bounds both memory and the time that a shard's thread spends
on one request.

## Multi-get

Reading all keys twice and finding them unchanged proves that they held together at one instant. Comparing digests is
not enough: a deleted record leaves no lasting tombstone, so a key that is created and deleted between the rounds looks
unchanged. An absent key is therefore checked against its partition's change feed. Comparing only the feed's position
would be simpler, but fails whenever any key of the partition is written.

After two unstable attempts the leaders at first read at the end of an epoch two ahead, which took 40 ms or more, and two
seconds if the site went idle. They now [hold writes](epoch-grants.md#decisions) to the keys for a third attempt, so a multi-get takes two to six rounds of reads.

## Lagging replicas

The first version waited for the local replica's barrier, which takes a second to fail, and then chose the local replica
again before trying others. Every read on a node that was catching up paid that. Now a failed barrier opens a circuit
breaker, which a background probe closes.

## Change feed

Scanning first and reading changes afterwards would let the positions expire during the scan of a large table, on every
attempt. Each page of the initial scan therefore gives up to half of its room to changes.
