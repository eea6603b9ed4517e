# A request's cost must not grow with the lag

## Problem

A site of 40 machines held only 60% to 80% of its share of the peak with ebdf0299, and a heal raised the p99 of pages to seconds. The site's summed profile was flat. Both causes showed only in the profile of the shard that failed, while it failed.
Both were feedback loops: a slow shard gets a larger next admission, and a larger admission made each request slower.

## Gets of a hot key

An admission's memory was divided by the site's 1,024 partitions, although a shard has 26 replicas. Most of the hottest key's deltas therefore stayed on the disk, in one hash chain for each origin.
Merged deltas stayed in that chain, and each get traversed it three times until the partition's whole admission was merged.

| Merged deltas of the key | A get before, µs | After |
| --- | --- | --- |
| 400 | 23 | 5 to 7 |
| 2,000 | 95 | 5 to 7 |
| 10,000 | 396 | 5 to 7 |

That code had 16% of the hot leader's CPU samples, and 0.4% of all shards'. Now a merge unlinks its deltas, and the memory is divided among the shard's own replicas. With both changes, the 40 machines held 100% in two ramps of three.
Loading all deltas held 125% once, but gives up the memory bound.

## Pages during a catch-up

A cut leaves the deltas of an unsealed epoch staged. At the start and the end of a catch-up, the partition dropped its counts of staged keys, and treated every key as staged until those deltas were applied.
Each page without an epoch grant then read the record of each of its hits: 6,000 to 10,000 reads a second instead of under 100.

Now the partition counts up to 4,096 staged deltas again, and a page with more than 16 uncertain hits waits for the current epoch instead of reading them. On two sites of one node, that lowered the p99 of pages during a heal from 6,681 to 370 ms.
The first version did not count again after a restart, which left the same state for the rest of a split.

## Other costs of that kind

These were found by reading the code, and were not measured.

| Cost | Why it stays |
| --- | --- |
| A query's hit with a pending change scans the hashes of its partition's staged deltas, and the masks of its key's loaded ones. | The scan ends at 16,384 hashes for each origin, and a hot key's first get merges its deltas. |
| Each batch of a scan lists all unmerged keys of its partition's admission. | It lasts only while that partition merges, and the registry's mix has no scans. |
| An erasure's status may read all staged deltas of the key's partition. | Only an administrator asks for it. |
| The Java client visits all its unanswered requests every 25 ms. | Its limit on requests in flight bounds that. |
