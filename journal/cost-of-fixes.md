# The cost of the fixes of 0.2.0

Commits 480df3e4 and 8608fc3a ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The 15 nodes and the
load generator shared all cores and one disk.

```sh
bin/curie dev up -d /tmp/curie --tls --heap-mib 2048 --cache-mib 512
bin/curie bench -d /tmp/curie --workload registry --records 50000 --seed 7 --warmup 15 --duration 10 --split 5
```

| Figure | 480df3e4 | 8608fc3a | Ratio of medians |
| --- | --- | --- | --- |
| Operations/s at saturation | 41,195; 56,026; 60,012 | 50,529; 49,657; 53,645 | 0.90 |
| Server CPU per operation at saturation, µs | 346; 280; 254 | 357; 380; 325 | 1.27 |
| In the split, at half that rate | 599; 483; 452 | 516; 552; 490 | 1.07 |
| In the heal | 657; 527; 492 | 600; 626; 563 | 1.14 |
| Write p99 at saturation, ms | 79; 49; 51 | 73; 75; 75 | 1.47 |
| Write p50 in the split, ms | 2.22; 2.69; 2.52 | 4.16; 4.22; 4.08 | 1.65 |
| Write p99 in the split, ms | 15.6; 22.3; 20.8 | 29.0; 36.5; 89.1 | 1.75 |

No run had a wrong answer or a failed request, and each final comparison passed. The host withheld 47 s of CPU time from the first run of 480df3e4, and 2 to 10 s from the others.
The phases are short, and the figures do not separate one fix from another. The likely causes are the log's [second sync](bugs/garbled-tail-needs-third-replica.md)
and the [history of index terms](bugs/moved-key-missed-by-pages.md).
