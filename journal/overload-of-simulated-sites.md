# Attempts to reproduce the collapse of a large site

A site of 40 machines collapsed under overload, and a cold site served almost nothing for 50 s. The simulator ran two sites with an open loop of gets, writes and lookups on 1,000 keys, and one seed.

| Nodes of a site | Offered per second | Served per second | Failures in the other site |
| --- | --- | --- | --- |
| 9 | 2,000 | 1,998 | 0 |
| 9 | 5,000, for 12 s | 3,057 to 4,219 | 0 |
| 9 | 9,000, for 10 s | 2,502 | 0 |
| 9, 5 s after a restart of all | 2,500 | 2,494 | Not recorded |
| 40 | 16,000, for 9 s | 15,721, falling to 11,869 | 0 |

None collapsed, and `LargeSiteOverloadTest` keeps the third row. The run of 40 nodes was only just beyond the capacity, and its throughput was still falling, so it refutes nothing. The simulator has no compiler to warm up, and the directories of 1,000 keys are built at once.

One feedback did reproduce: [two slow replicas](bugs/two-slow-replicas-stall-site.md).
