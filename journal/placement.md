# Replica placement

## Problem

Replicas must be in different zones and evenly spread, and a node should replicate with few others:
Raft messages are batched per peer, so each further peer makes the batches smaller.

## Options

Figures are for 1,024 partitions on 40 nodes in zones of 14, 13 and 13 (`PlacementTest`).

| Option | Peers of a node |
| --- | --- |
| A ring with alternating zones, three neighbors per partition, then greedy moves to balance it | 20 seen |
| **Three rows of slots, one contiguous range per node, nodes ordered by zone** | at most 6 |

The ring gives at most 4 peers when the zones are equal. With unequal zones each zone must still hold one
replica of every partition, so the ring's even spread is wrong, and every correcting move adds peers.
Contiguous ranges (the wrap-around rule of preemptive scheduling) take any quota per node, need no
correction, and are less code.

## Rows as covers

Each row holds every partition once, on a third of the nodes, and with three equal zones a row is a zone. So a gateway reads from its own
row. After many moves a row can be spread over most nodes; a greedy cover replaces it once it is 25% larger than that.

## Rebalancing

- The first version took two replicas from the fullest node before it looked at the loads again. Adding
  an eighth node to 64 partitions then made 33 moves. Choosing the source anew for each move makes 24,
  the minimum.
- Swapping leaders within one partition got stuck with a difference of 3 between nodes, because with few
  peers each neighbor differs by only 1. A breadth-first search for a chain of swaps reaches 1.
- The preferred replica asks for leadership; the leader does not push it. So a node that is stopping
  needs no way to tell the others.
