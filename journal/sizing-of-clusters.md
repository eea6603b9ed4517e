# The cluster runs behind the sizing advice

[sizing.md](../docs/sizing.md#a-registry) extrapolates from one node at full size, and from these runs of whole clusters, which predate the final runs of 0.3.0. [performance.md](../docs/performance.md) has the current figures.

Single runs on virtual machines of 4 shared AMD EPYC cores and 2 shards, with a tunneled network that takes about a third of the cores.
Processors differ by up to a factor of 2, and some machines lose half their time to the host. Release 0.1.0 is commit 4f79e36.

| Quantity | Value | Commit |
| --- | --- | --- |
| 5 x 9 nodes, one down per site, 6.75 million records | 168,400 operations a second, or 1,050 per core, for 75 s: shards 70% busy, p99 of 117 ms for writes, 100 for reads and 173 for pages, lag p99 1.3 s. A bare echo had a p99 of 19 ms. | ad3c98d9 |
| The same at twice that rate, for 35 s | 320,900 a second, or 2,000 per core: shards 87% busy, 1.5% failed, and the lag rose to 12 s | ad3c98d9 |
| Heal of 6.75 million keys on those nodes, with writes stopped and links of 225 Mbit/s | 123 s | ad3c98d9 |
| One site of 105 nodes with 2 cores | Loaded 239 million records at 175,000 a second, in 1.8 KB per replica, refilled a node in 9 minutes, and verified all in 106 s. It served 18,000 operations a second, with a page p99 of 3.2 s, and collapsed under 90,000. | f66831c3 |
| 5 x 40 nodes, one down per site, 3 million records | 750,000 a second for 30 s from cold: shards 87% busy, 2.7% failed, and the lag had a p99 of 24 s and a peak of 26 s | 2fcc257d |
| Bulk load into those 5 x 40 nodes | 119,000 records a second | 2fcc257d |
| Heal of 1.125 million keys on 2 x 3 nodes of 2 cores and one shard | 77 s with writes stopped; 179 s at the peak write rate | 63350b93, less one fix |
| Bytes between two sites per changed key of 300 bytes, in a heal | 144 to 183 | 0.1.0; recorded in 1d89031b |
| Disk per replica of a record with its postings, up to 11 million records | 1.7 KB, with text that compresses 2:1 | 0.1.0 |
| Restart of a node with 11 million records | 4 to 5 s, plus up to 30 s to pre-touch 6 GiB of heap | 0.1.0 |
| Release 0.1.0 on 5 x 40 nodes with 30 million records | 569,000 operations a second with replication keeping up; about 400 s to heal all keys | 0.1.0 |
