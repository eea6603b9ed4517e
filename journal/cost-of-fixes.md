# The cost of the fixes of 0.2.0

Commits 480df3e4 and 437846af ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The 15 nodes and the
load generator shared all cores and one disk.

```sh
bin/curie dev up -d /tmp/curie --tls --heap-mib 2048 --cache-mib 512
bin/curie bench -d /tmp/curie --workload registry --records 50000 --seed 7 --warmup 15 --duration 10 --split 5
```

| Figure | 480df3e4 | 437846af | Ratio of medians |
| --- | --- | --- | --- |
| Operations/s at saturation | 49,568; 58,634; 61,624 | 58,989; 58,711; 59,357 | 1.01 |
| Server CPU per operation at saturation, µs | 294; 267; 254 | 269; 278; 273 | 1.02 |
| In the split, at half that rate | 459; 450; 445 | 467; 475; 466 | 1.04 |
| In the heal | 427; 487; 478 | 531; 535; 522 | 1.11 |
| Write p99 at saturation, ms | 73; 52; 48 | 57; 70; 69 | 1.33 |
| Write p50 in the split, ms | 3.0; 2.3; 2.6 | 4.3; 4.2; 4.5 | 1.67 |
| Write p99 in the split, ms | 22; 23; 21 | 28; 44; 50 | 1.95 |

No run had a wrong answer or a failed request, and each final comparison passed. The ranges at saturation overlap; the others do not. The phases are
short, and the figures do not separate one fix from another. The likely cause of the slower writes is the log's [second sync](bug-garbled-tail-needs-third-replica.md).
