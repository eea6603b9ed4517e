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

## Slower machines

Those runs were too fast for their size: the 256 requests that a gateway always admits delayed no message by as much as a timeout. The next ones used `CostModel.of(1)` with frames of 10 µs, slowed by a factor.
A factor of 10 is about the machines of [5 x 40 nodes](five-sites-of-40.md). Each row is one run, with a fifth of lookups, and 20% or 40% of writes.

| Nodes | Factor | Load | Offered per second | Served, before | Served after [the fix](bugs/overload-collapses-site.md) |
| --- | --- | --- | --- | --- | --- |
| 21 | 30 | Uniform | 42,000 | 14,300 to 17,700 | Not run |
| 40 | 30 | Uniform | 60,000 | 24,100 to 30,200 | Not run |
| 12 | 100 | Uniform | 6,000 | 26 after 14 s | 1,270 to 1,770 |
| 12 | 100 | A hot key with 15%, sent to its leader | 7,200 | Not run | 2,300 to 3,000 |
| 24 | 100 | Uniform | 9,600 | Not run | 2,230 to 2,490 |
| 9 | 100 | Only writes | 7,200 | Not run | 500 to 1,150 |
| 12 | 100 | 40% of lookups, from the restart of all nodes | 2,400, about the capacity | Not run | Over 2,300 after 10 s |

The other site failed no request in the runs after the fix. In the run with only writes, the refusals alone took 40% of the CPU.
No bulk load was made to leave the other site behind, since both sites were equally fast. `verify` ends after the overload of `OverloadCollapseTest`.

One run on processes followed the fix: 2 x 3 nodes, with one core per site. Site 0 was offered 12,500 operations/s for 40 s, served 8,840, and failed the others only with `overloaded`.
No operation of site 1 failed, and no answer was wrong. Its nodes counted 55 `overloaded` over the whole run, which included loading both cold sites; when they occurred was not recorded.
This set-up had not collapsed before the fix either.
