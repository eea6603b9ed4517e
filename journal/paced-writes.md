# Pacing flushes and compactions

## Problem

Below saturation, the p99 of writes rose to tens or hundreds of milliseconds at each checkpoint, also with the background threads at the
lowest priority. So the contended resource was not the CPU.

A C program isolated it. One process synced 8 KB to a preallocated file every 0.5 ms, while others each wrote 50 MB as RocksDB does. The
disk was shared with other work; cells are two runs.

| Writers | Rate of each, MB/s | Size of a write | Longest sync, ms | Time in syncs beyond 3 ms, ms |
| --- | --- | --- | --- | --- |
| 0 | | | 18, 5 | 108, 4 |
| 1 | 300 | 1 MiB | 2, 3 | 0, 0 |
| 15 | 300 | 1 MiB | 193, 140 | 421, 347 |
| 15 | 40 | 1 MiB | 14, 9 | 308, 253 |
| 15 | 40 | 256 KiB | 8, 31 | 9, 368 |
| 15 | 15 | 1 MiB | 8, 10 | 191, 244 |
| 15 | 15 | 256 KiB | 8, 8 | 18, 9 |

Both the rate and the size of a write matter. One flush is harmless on this disk, but not on a slower one, or when shards or nodes share it.

## Options

- **A fixed rate** is wrong for either a bulk load or a quiet day.
- **RocksDB's auto-tuned limiter** moves by 5% a step, and never below a twentieth of its maximum. Not tried.
- **A rate from the work at hand** was chosen: three times the last checkpoint's bytes, plus a quarter of the compaction backlog, per
  interval between checkpoints, and at least 12 MiB/s. A faster load shortens the interval, so the rate follows it at the next checkpoint.
  Writes are 256 KiB. The factor is now two, and the minimum 2 MiB/s unless a caller waits; see [write-tail.md](write-tail.md).

## Results

One site of three nodes on a virtual machine of 8 cores, with 200,000 records, ran the registry mix at 15,000 operations/s for trials of 31 s. Two
machines ran each build, and their speeds differed by up to a factor of two. Cells are the p99 of writes in ms, one per machine.

| Disk | Unpaced | Paced |
| --- | --- | --- |
| Not limited, first trial | 135, 8 | 275, 216 |
| Not limited, second trial | 38, 5 | 66, 22 |
| 125 MiB/s, first whole trial | 268, 255 | 23, 33 |
| 125 MiB/s, second whole trial | 216, 107 | 160, 24 |

With the limit, the unpaced build delayed mostly writes, as a slow sync does. The high figures without the limit, and the 160, delayed
reads as much, and their cause was not found. A wall-clock profile of one shard had no blocked frame, and no collector paused for long.
The load generator is the suspect: its collections took 1 to 4 s on its two cores.

On 5 x 3 nodes with one disk, three pairs of runs gave 83, 20 and 107 ms without pacing, and 27, 37 and 158 ms with it. They show nothing: the
compiler still took 14% to 20% of each core, and reads were as slow as writes.

## A burst after a quiet interval

Following the load at the next checkpoint was too late. After 30 quiet seconds the first full checkpoint was paced to take 10 s, and
a bulk load filled the other buffers meanwhile. One store with buffers of 192 MiB got 100 MB/s of random values for 8 s, with the shard's
thresholds. It was congested, which stops all applying, for 7.2, 7.1 and 7.2 s. A full second buffer now ends the interval at
once, and three alternating runs had no congestion.

## Threads for each store

RocksDB's two thread pools belong to the process, and a job that sleeps in its store's limiter keeps its thread. A process had at most two flush threads, however many shards
it ran, so one store's pacing delayed the flushes of the others. In an experiment on 32b119a3 with six stores in one process, the stores flushed strictly in turn, and their full
buffers stopped a catch-up for 8 to 10 s of its 25 s, in two runs. With a flush thread per store, the stall was gone and the catch-up took 17 s.

The pools now grow by one flush thread and two compaction threads for each open store, and a store schedules no more jobs than that. RocksDB starts the second compaction only
under pressure. Without it, a long compaction of the records would hold back level 0 of every other table; that is reasoning, and was not measured.

## Not solved

On a file system that is mounted with `discard`, deleting a file of 32 MiB took 10 ms, and syncs waited for up to 17 ms. RocksDB can delete
at a limited rate, but a purge would have to wait for that, and the disk would fill sooner. Prefer a periodic `fstrim` to that mount option.
