# Verifying in one pass

## Problem

On an idle node with 25 million records and three indexes, `curie verify` was unfinished after 346 s, printed nothing, and continued after the command had been interrupted.
Each shard read its records once for the hashes and once for each index. Each step of 32 to 100 records opened a new cursor, and a scan of a snapshot does not fill the block cache.

## Decision

- One scan of each replica feeds the hashes and one checksum for each index. The postings' checksum is a sum, so the order of the records does not matter. Only an index whose sums differ reads the records again, to name the keys.
- A replica's cursor stays open between its steps, which now have about 128 records.
- The gateway cancels its calls when the client's connection closes, and a shard checks that between steps.
- Progress is a separate operation, `verify.progress`, which the command polls. Streaming it in the response would have changed the released API. It counts replicas and indexes, because a shard does not know its record count.

## Measured

One node with 2 shards and 5.1 million records, on 4 cores that also ran other work, took 66 s: about 42,000 records/s for each shard's scan, and under 10 s for the postings.
The earlier code was not timed alone at this size.
By extrapolation, 30 million records on 6 shards would take about 130 s. They took 56 s on 8 cores.

## What remains

A shard scans one replica at a time. The scans are independent if each gets its own checksums, so two could run at once on an idle node.
