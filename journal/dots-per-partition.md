# Dots count a partition's deltas, and carry no epoch

## Problem

A record needs a causal context for joins, for client contexts and for gap detection on the stream.
The first plan was a dot of (site incarnation, epoch, sequence within the epoch), with the site's
vector of epochs as the context of every record.

## Options

| Option | Bytes per dot before delta coding | Stream gap detection | Context of a read |
| --- | --- | --- | --- |
| (actor, epoch, sequence in epoch) | 4 + 4 + 1 | Each batch must name the previous dot | Site vector plus the last local dot |
| (actor, sequence in partition) | 4 + 4 | `sequence = previous + 1` | The record's own frontier |

Both were worked through on paper; only the second was built.

## Decision

A dot is (actor, sequence), where the sequence counts one actor's deltas in one partition, from 1,
for ever. A partition applies each actor's deltas in order, so its vector of sequences is an exact
causal context. Epochs remain the unit of causality *across* partitions, and appear only on stream
entries.

What this gained:

- One number is the stream position, the acknowledgment, the join context and the pruning horizon.
- A client's context names only the changes to its own record. With the site vector as context, a
  client that fails over during a split would get `site_behind` for every record, because the old
  site always has some newer epoch. Now it gets it only if that record changed.
- Floors are pruned from the stream's acknowledgments alone, with no epoch history.

What it costs: the partition count can never change, because sequences cannot be split. It was fixed
at creation already.

## Incarnations

An actor id is 4 bits of site and 27 random bits. A counter would be shorter, but a wiped site cannot
know its last value, and must start while it is cut off. Two incarnations of a site collide with
probability 2^-27.
