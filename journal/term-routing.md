# Routing lookups of selective terms

## Problem

Postings live in the record's partition, so a lookup by patient id, with one to three hits, must ask enough shards to
cover all partitions: a third of the site. The work per lookup grows with the node count, and adding nodes gains nothing
for it.

## Options

| Option | Outcome |
| --- | --- |
| Scatter to a minimal cover, one call per shard | Built; the default. Exact, and free for writes. |
| Durable directory, written before the record | Built; opt-in per table with `routed_fields`. |
| A filter per partition, copied to every node | Not built. At 10 bits per term, 400 million terms take 500 MB on each node, and each new term goes to every node, so the write path would grow with the node count instead. |
| In-memory directory, fed from the change feeds | Not built. It may be a second stale, so a client could miss its own write. Every shard must tell every other that it is up to date, several times a second. An owner that restarts needs a scan of every index in the site, because hash order is not storage order. |
| Registering the term in parallel with the write | Not built. It would hide the added latency, but the entry would no longer be a cause of the write, and another site could show the record without it. |

The durable directory needs no protocol of its own. An entry is a record with a set of partitions, so replication,
failover, catch-up and merging come with it, and causal consistency makes it exact in every site.

Its difficulty is knowing that no write escaped registration. The first idea was to route any index after a backfill. That
needs proof that all gateways of all sites know the index and have no older write in flight, which a split denies, and
which a timer cannot give safely. So routing is a property of the table's first declaration: no gateway can write
to a table without knowing one of its declarations.

## Measurements

Simulator, one site, one sequential client, random gateway, 0.1 to 0.2 ms per hop; means of 100 lookups with 2 hits each,
200 creates, and 50 pages or counts. The figure is calls from the gateway to other shards, with the simulated
latency in milliseconds in parentheses. CPU time was not measured.

| Nodes x shards (partitions) | Lookup, scatter | Lookup, routed | Create | Create, routed | First 100 of 9,000 | First 100 of 1,000 | Count |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 x 1 (16) | 0 (0.4) | 0 (0.4) | 0.7 (1.8) | 1.4 (3.6) | 0 | 0 | 0 |
| 12 x 1 (128) | 3.0 (1.2) | 2.0 (1.3) | 0.9 (2.0) | 1.9 (3.9) | 0 | 0 | 3.0 |
| 40 x 1 (256) | 14.2 (1.5) | 2.7 (1.6) | 1.0 (2.2) | 2.0 (4.2) | 0 | 1.0 | 13.8 |
| 40 x 4 (1,024) | 59.6 (1.6) | 2.9 (2.0) | 1.0 (2.2) | 2.0 (4.4) | 0 | 5.3 | 59.2 |
| 100 x 1 (1,024) | 36.2 (1.6) | 2.8 (1.8) | 1.0 (2.2) | 2.0 (4.4) | 0 | 3.3 | 36.1 |

A routed lookup costs under 3 calls at every size, 20 times fewer than the scatter at 40 x 4. It is not faster on an idle
site. A routed create costs twice as much at every size. The registry workload has five lookups for each create.

## Decision

Routing is off unless a table asks for it, since small sites would pay for it and gain nothing. Even then a site whose
cover has at most 3 shards scatters.

What remains: counts and ordered pages of frequent terms still ask the whole cover, and entries of removed values
stay forever.
