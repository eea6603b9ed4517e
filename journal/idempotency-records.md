# What a retried write costs

## Problem

Every write carries an idempotency key, because nodes and the Java client retry by themselves. Its outcome is kept for 630 to 1,260 s.
The first design stored one row per write, under a SHA-256 hash of the key, with a digest of the body.

The disk grew with the writes during a split. I assumed that it would level off once the oldest rows expired, and ran a split of
34 minutes: 28 million writes to 100,000 keys, on two sites of three nodes. The six data directories still grew from about 2.8 to 4.8 GB,
at a falling write rate. The idempotency table was 419 MB on one node and 149 MB on another, against 106 and 179 MB of records. A row takes
about 45 bytes, its key is random and does not compress, and an expired generation stays on disk until a compaction reaches it. Each write
also paid two hashes on its gateway, and one or two lookups on each of three replicas.

## Options

Only the last was built.

| Option | Why not, or result |
| --- | --- |
| A shorter life for generated keys | A paused node can forward a write minutes late, and it would count twice. |
| Sessions, in which the client acknowledges its answered writes (Lee et al., "Implementing Linearizability at Large Scale and Low Latency") | The least state. But one slow request holds back the acknowledgment, a client that never sends one needs a second bound, and clients get more complex. |
| Generated keys are numbers, and 16,384 consecutive ones share a row | No new state in the client, and the same lifetime as before |

## Decision

A row lists its distinct outcomes, each with the set of numbers that had it. Nearly always there is one: applied. A partition keeps its 256 most
recently used rows in memory and writes them at a checkpoint, so a busy client causes no lookup. A key that the application names is
a row with one number, and takes the same path at the old cost.

The bodies of generated keys are not compared, since a generator never reuses a number.

| 100,000 keys, two sites of three nodes | Writes | Idempotency table of one node |
| --- | --- | --- |
| A row per write, after 34 minutes | 28 million | 419 MB |
| Grouped, after 9 minutes, before anything expired | 20 million | 6 MB |

The runs used different machines, and the gain in CPU was not measured by itself. With many partitions fewer writes share a row: at 1,024 it
holds 16, which is about 4 bytes each by calculation.

What remains of the growth is obsolete versions of records, which compactions remove: the records table of one node moved between
300 and 820 MB throughout the second run, for 86 MB of live data.

## Expiry

A record is dropped after one to two periods of 630 s, measured on monotonic clocks. A write with a key of the application takes about 45 bytes, plus about 50 for its version, on
each replica of its own site, and any other about 2.
