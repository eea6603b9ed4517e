# The cost of the fixes of 0.2.0

Commits 480df3e4 and a0189e7a ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The 15 nodes and the
load generator shared all cores and one disk.

```sh
bin/curie dev up -d /tmp/curie --tls --heap-mib 2048 --cache-mib 512
bin/curie bench -d /tmp/curie --workload registry --records 50000 --seed 7 --warmup 15 --duration 10 --split 5
```

| Figure | 480df3e4 | a0189e7a | Ratio of medians |
| --- | --- | --- | --- |
| Operations/s at saturation | 33,894; 55,321; 60,594 | 51,279; 54,850; 54,924 | 0.99 |
| Server CPU per operation at saturation, µs | 414; 288; 243 | 337; 312; 325 | 1.13 |
| In the split, at half that rate | 668; 470; 447 | 546; 505; 522 | 1.11 |
| In the heal | 764; 488; 475 | 560; 561; 573 | 1.15 |
| Write p99 at saturation, ms | 83; 55; 46 | 61; 68; 68 | 1.23 |
| Write p50 in the split, ms | 2.3; 3.4; 2.4 | 5.6; 4.4; 4.4 | 1.84 |
| Write p99 in the split, ms | 16; 20; 16 | 28; 31; 53 | 1.91 |

No run had a wrong answer or a failed request, and each final comparison passed. The host withheld 27 to 68 s of CPU time from each of the first three runs, two of which were
480df3e4's, so the ratios may understate the cost. In the undisturbed last pair, the rate was 0.91x and the CPU time per operation 1.34x.
The phases are short, and the figures do not separate one fix from another. The likely causes are the log's [second sync](bug-garbled-tail-needs-third-replica.md)
and the [history of index terms](bug-moved-key-missed-by-pages.md).
