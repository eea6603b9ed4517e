# Verifying in one pass

## Problem

On an idle node with 25 million records and three indexes, `curie verify` was unfinished after 346 s, printed nothing, and continued after the command had been interrupted.
Each shard read its records once for the hashes and once for each index. Each step of 32 to 100 records opened a new cursor, and a scan of a snapshot does not fill the block cache.

## Decision

- One scan of each replica feeds the hashes and one checksum for each index. The postings' checksum is a sum, so the order of the records does not matter. Only an index whose sums differ reads the records again, to name the keys.
- A replica's cursor stays open between its steps, which now have about 128 records.
- The gateway cancels its calls when the client's connection closes, and a shard checks that between steps.
- Progress is a separate operation, `verify.progress`, which the command polls. Streaming it in the response would have changed the released API. It counts replicas and indexes, because a shard does not know its record count.

## Results so far

On 5 x 40 machines, the median node hashed for 50 s and the slowest for 165 s. A second comparison still waited for some machines when the cluster was stopped, and left no result, although nearly all replicas had been hashed.
Now each shard keeps its finished hashes, and `verify.progress` summarizes them as the final response does. The command compares them between sites every 10 s, and names the nodes with the most work left.

The gateway already held the finished shards' reports, but a poll may reach any other shard, and the slow shard's own finished replicas count too. A limit after which slow nodes are left out was rejected as a default, since their replicas would silently go unchecked.
A released request has no room for an id, so a report carries its age, and one that is over 5 s older than the newest is left out. Partial results decide no exit code.

## Measured

One node with 2 shards and 5.1 million records, on 4 cores that also ran other work, took 66 s: about 42,000 records/s for each shard's scan, and under 10 s for the postings.
The earlier code was not timed alone at this size.
By extrapolation, 30 million records on 6 shards would take about 130 s. They took 56 s on 8 cores.

## What remains

A shard scans one replica at a time. The scans are independent if each gets its own checksums, so two could run at once on an idle node.
