# A filter of all record keys

## Problem

Every replica reads a record before it applies a change, also for a create. In a server profile, half of all RocksDB reads were for new
keys, at about 50 µs each: 3% of the CPU in the registry workload, and 8% in a bulk load. RocksDB's own filters spare the disk, but a read
probes one per level and per level-0 file, each through the block cache. Since uncached rows are loaded on other threads, a create also
paid for a hand-off.

## Options

| Option | Verdict |
| --- | --- |
| The origin marks a delta as a create | Wrong: another site may have created the key concurrently. |
| A filter stored with the checkpoints | A new stored part, whose staleness would lose records. It still needs a scan to forget deleted keys. |
| A scan of all keys at each start | It would read a node's 40 GiB while its caches are cold, even if nothing is ever created. |
| **A scan that the reads of absent keys pay for** | Chosen. |

Only the last was built. `KeyFilter` is a Bloom filter in native memory with one word per key, so a test is one cache miss. Each checkpoint adds
its keys before it writes. After every 128 reads that found nothing, a reader thread scans 4,096 more keys, and the filter answers for all keys
below that position. By that ratio, 25 million records are covered after roughly a million reads of absent keys.

A new filter has three bytes per key, and at least 2 MiB. Once it is down to one byte, where about 3% of the answers are false positives,
those pay for the scan of its successor. So growth and deleted keys need no mechanism of their own. Snapshots do not use the filter,
because a successor lacks keys that they still have.

## Result

`ReplicaBenchmark` as in [slot tables](slot-tables.md#method), but with 768 MiB of heap. Both variants ran at the same time, once.

| Shard thread, µs per write | Without | With |
| --- | --- | --- |
| Load of 100,000 records, with compilation | 25.5 | 23.4 |
| The mix, in phases 2 and 3 | 13.6, 15.9 | 12.2, 15.0 |

Other threads took the same time in the mix. That store has few files, so a large one should gain more. Neither that nor a scan at full size was measured.
Two [earlier](apply-cost.md#not-built) [entries](caches-and-followers.md) rejected the filter because of that scan.
