# The cost of the fixes of 0.2.0

Commits 480df3e4 and acde3936 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The 15 nodes and the
load generator shared all cores.

```sh
bin/curie dev up -d /tmp/curie --tls --heap-mib 2048 --cache-mib 512
bin/curie bench -d /tmp/curie --workload registry --records 50000 --seed 7 --warmup 15 --duration 10 --split 5
```

| Figure | 480df3e4 | acde3936 | Ratio of medians |
| --- | --- | --- | --- |
| Operations/s at saturation | 51,132; 58,412; 59,721 | 56,115; 58,545; 62,350 | 1.00 |
| Server CPU per operation at saturation, µs | 285; 253; 251 | 295; 269; 251 | 1.06 |
| In the split, at half that rate | 399; 457; 452 | 520; 492; 451 | 1.09 |
| In the heal | 373; 472; 478 | 552; 530; 502 | 1.12 |

No run had a wrong answer or a failed request in these phases, and each final comparison passed. Only the heal's ranges do not overlap. The phases are
short, latency was not compared, and the figures do not separate one fix from another.
