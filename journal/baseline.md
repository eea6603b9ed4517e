# The baseline

Commit 01f3781 is the first version that runs the
registry workload end to end. Nothing in it is tuned.

## First run with a million records

`curie dev up` with its defaults (5 x 3 nodes, 80 ms, 1 GiB of heap each), then
`curie bench --workload registry --records 1000000`. The build was `f880234`, eleven commits before the
tag. The 32-core virtual machine was shared with compilers and tests (load average about 50), so the
figures show that it works, not how fast it is.

| Phase | Result |
| --- | --- |
| Load | 6,546 records/s |
| Steady, closed loop of 1,000 | 13,929 operations/s at 988 µs of server CPU each; p99 of 202 to 240 ms |
| Split of 20 s, at half that rate | 0 errors; visibility between connected sites p99 225 ms |
| Heal under the same load | Converged in 3.9 s; p99 of 360 to 602 ms |
| Verification | All sites equal to each other and to the acknowledged writes; 0 wrong results |

A profile of one node during the load: 45% garbage collection, 28% RocksDB flushes and compactions, and
25% everything else. The estimate before the first run had been 100 µs per operation. It assumed the
costs of the building blocks in isolation, where their data stays in the processor's caches.

## On a quiet machine

With 15 server cores, TLS, 3 GiB of heap and 100,000 records, the median of three runs of the tag was 33,627 operations/s at
426 µs each. [figures-0.1.0.md](figures-0.1.0.md#against-the-baseline) has all runs beside those of 0.1.0. So much of
the 988 µs above came from the shared machine, the small heap and the larger data set, and is no gain of later tuning.

The heal above was not repeated on the tag. A later run with a million records, at three times the load and with
ZGC, took 30 s to heal and had failed requests; [heal-flow-control.md](heal-flow-control.md) has the later work on heals.
