# Reads from disk

## Problem

A shard is one thread, and it reads RocksDB synchronously. With 10 million records on nodes with 4 GiB
([set-up](figures-0.1.0.md#data-beyond-the-memory)), the mix ran at about 20,000 operations/s. The busiest node's shards spent 30% of their
wall time in `pread` and 6% waiting for events, while a quarter of its CPU was idle. `RocksDB.get` was 41% of a node's CPU.

## Options

| Option | Result |
| --- | --- |
| Asynchronous gets that return the value | Not built. A write between the request and the result makes the value stale, applying a log entry would have to be suspended, and the simulator would need another kind of event. |
| **A hint without a result** | Kept. Every read already waits for a barrier, and every write for its commit. Announcing the key before that wait lets another thread load the block, and the synchronous get then finds it cached. Nothing calls back, so the protocols and the simulator are unchanged. It costs a second get. |

With the hint, `pread` fell below 3% of the shards' wall time and their gets to 10% of the CPU, but the prefetching threads took 27%. A quarter
of that is context switches, which are dear on virtual machines. Throughput rose to 23,783/s, and the nodes are now limited by the CPU.
**That gain of about 18% is not the hint's alone**: the second build also had the slower flush below and faster record updates, and the first ran for only 4
minutes. Two attempts to alternate the builds on one data set failed. In the first, the memory limit left no page cache, because a node takes
about 1 GB beyond its heap and block cache; nodes stalled for 50 s, and the kernel killed one. In the second, that node was still being refilled.

## Loads that call back

The hint had two faults. A request that came before its block still stopped the whole shard, and every row was read twice. `Store.load`
now calls back, a read starts its barrier after that, and a group skips its turn while its next entry is loading.

The staleness that had ruled this out disappears one level lower. The loader keeps what *RocksDB* held, below the write buffers. A
write goes to a buffer and overrides that value as it would override RocksDB's. Only the end of a checkpoint removes a buffer, so one
counter invalidates all loaded values and loads in progress. Filling the record cache instead would have needed an invalidation in
every write path, those of hidden versions included. The simulator needed no new event: in 30% of its seeds, loads are disk operations.

One site of three nodes with 512 MiB of heap, 32 MiB of block cache, 300,000 records and uniform keys, at 4,000 operations/s for 40 s. The data
files were dropped from the page cache every second. Both builds ran once, at the same time, on a busy machine.

| p50; p99; p99.9, ms | Hint | Load |
| --- | --- | --- |
| Write | 6.9; 29.8; 60 | 5.6; 22.3; 39 |
| Read | 3.7; 20.9; 53 | 3.4; 16.9; 32 |
| Page | 4.9; 27.2; 74 | 3.6; 18.4; 38 |
| Count | 5.0; 29.3; 64 | 3.6; 18.0; 35 |
| CPU per operation, µs | 688 | 680 |

Pages and counts gain most, since they had waited for other requests' records. The run with data at four times the memory was not repeated.

## When to prefetch

A hand-off costs more than a cached read, so up to 0.2.0 it was off for cached files. [Every miss](#loading-every-miss) is now loaded.

| Signal | Result |
| --- | --- |
| An eighth of the reads take over 60 µs | Wrong. The duration includes preemption, so a saturated node with cached data switched it on, lost 18% of its CPU, and stayed saturated. |
| **A quarter of the sampled reads raise the thread's count of disk reads** | Used up to 0.2.0. One read in 32 was sampled, with `getrusage`; reading `/proc/thread-self/io` [cost 9% of a load](apply-cost.md). The quarter is an estimate of the break-even point, not a measured one. |

## Loading every miss

The signal above was wrong at a real node's size. With 25 million records and the files in the page cache, no read reached the disk, so loading stayed off, and `RocksEngine.get` took 35% of
a shard's CPU time with uniform keys. Evicting the files made applying *faster*. A miss is dear because of filters, index searches, `pread` and decompression, not only because of the device.

`RowLoader` now loads every row that is in neither a cache nor a write buffer. It replaces `Prefetcher`, `LoadedValues`, `ReadAhead` and the sampling.

- The keys of one loop iteration form batches of up to 32. While a batch runs, another starts only for 4 or more keys, so batches grow with the load and with the disk's latency.
- The rest of a large load goes to the end of the queue, so a get does not wait behind an admission.
- It keeps the rows of loaded ranges too. Before, a scan's rows were read once to fill the block cache, and again on the shard.
- A write to a cached record is no longer decoded to decide on a load, and an admission skips the deltas whose records were in memory when they were staged.

One node with 2 shards, **5 million records**, 2 GiB of heap and 1 GiB of cache, with the files in the page cache, uniform keys and 79% writes. The 4 cores also ran the load generator and unrelated work.
Each row is one phase of 20 s, 25 s after a restart, so trust the threads' times more than the latencies. 7,125/s is the peak's share of 2 shards.

| Rate | Build | Shards' cores | Loaders' cores | Apply per write, µs | Write p50; p99; p99.9, ms | Read p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 7,125/s | Before | 1.10 | 0 | 101 | 1.2; 17; 55 | 0.4; 8 |
| | RocksDB's multi-get, fixed thread pool | 0.86 | 0.56 | 58 | 1.4; 14; 28 | 0.7; 10 |
| | **Point reads, last thread first** | 0.83 | 0.46 | 59 | 1.7; 17; 33 | 0.8; 11 |
| 14,250/s | Before | 1.53 | 0 | 91 | 5.1; 673; 1,026 | 1.8; 444 |
| | **Point reads, last thread first** | 1.04 | 0.63 | 51 | 5.6; 61; 86 | 3.2; 53 |

At the higher rate, the shards read 28 records themselves while 233,000 rows were loaded. The gain is headroom on the shards: **it saves no CPU time**, and costs 0.14 to 0.19 cores more.
The p99 at the lower rate did not improve on these crowded cores, where the loaders waited for a core about as long as they ran.

RocksDB's multi-get was a wrong guess. A batch has 1.7 keys at the lower rate and 5 at the higher, and random keys share no block or file. The binding's list variant reports a damaged block as an absent key,
and its buffer variant spent 14% of the loaders' time in JNI, half of it on status objects. That version is `RocksMultiGet`, in the parent of the commit "Load a batch with point reads, on the thread that ran last". The two changes of that commit were not measured separately.

With cached data (2 sites of one node, 100,000 records, the registry's mix at 9,000/s), a node made 72 hand-offs a second, and its loaders took under 0.015 cores beside the shard's 0.31. No run compared that with the earlier build.

### One loader, and two ways to name its keys

Release 0.2.0 had four classes that loaded rows before their use.

| Class in 0.2.0 | Now |
| --- | --- |
| `Prefetcher`, with its cache `LoadedValues` | Deleted. `RowLoader` loads keys. |
| `ReadAhead` | Deleted. `RowLoader` loads ranges. |
| `CommandLoader` | Lists the keys that a log entry will read, and passes them to `RowLoader` through `Store.load`. It has no thread, queue or cache, and calls no engine. It stays in the partition module, because storage must not know the commands. |
| `NonBlockingReader` | Finds the keys of a step that cannot list them in advance, and passes them to `RowLoader` through `Store.load` and `Store.loadRange`. It remembers which keys it has asked for, but holds no row. |

So `RowLoader` is the only class that reads the live store on another thread, holds the results and invalidates them. Moving the other two into it would delete no code.
Replacing `CommandLoader` by `NonBlockingReader` is not possible, because applying an entry cannot be aborted. The reverse would need [a prefetch for each caller](#reads-whose-keys-are-not-known-in-advance).

### Not done

- The shard still applies a loaded row's deltas. A loader could decode the row, if the record cache refused a result whose key was written meanwhile.
- The end of a checkpoint drops all loaded rows, so the shard reads a few of them again, from the block cache.

## A replica with a backlog

An entry's records were loaded when it was appended, but the loader keeps only 8 MiB. A replica that had fallen a few thousand entries behind therefore evicted each row before its turn,
and read it a second time on the shard's thread, which kept it behind. In bulk edits of cold records on 5 x 9 machines, the shards made 0.28 blocking reads for each loaded row, and up to 6,800 a second.

A group now loads only the 64 entries that follow its applied one. A larger cache would only have moved the limit. With the 26 groups of a production shard, the windows hold under 4 MiB of the registry's records.
They can still overflow if over about 50 groups of one shard are all behind.

One site of three nodes on three shared cores had 150,000 records, 500 MiB of heap and uniform edits in a closed loop. One node was paused for 10 s of a phase of 24 s. Each build ran once.

| | At the append | Window of 64 |
| --- | --- | --- |
| That node's blocking reads | 79,791 | 1,119 |
| Its loaded rows | 92,981 | 118,349 |
| The site's operations/s; CPU µs for each | 9,574; 202 | 11,270; 178 |

Without a pause, on two sites of one node, blocking reads fell only from 2.2% to 0.7% of the loads, because a leader's backpressure bounds its own backlog.

## The periodic flush of indexes

Every five minutes a shard rewrote each changed index block, at up to 1,600 blocks a second. In a large index nearly every block has a change,
and few are cached: the pass took 16% of a node's CPU in one profile. It only bounds how long removed postings occupy the disk, and an erasure
has its own pass, so it now rewrites 80 blocks a second. All block rewrites together then took 2.4%.

## What is left

The gap to 8,000 operations/s per core is not the disk: with cached data, similar machines needed 226 µs per operation against 276 here. 

The first set-up tried to shrink the machines' memory by filling a tmpfs. The nodes' processes did not survive that, so the limit is a control group.
Cassandra first loaded 4,200 records/s. Skipping its commit log and batching the lookup rows gave 11,477/s.

## What is loaded

Each shard runs up to eight batches at once.

| Loaded | What waits |
| --- | --- |
| The records of a get, a multi-get or a page | That request |
| The first and last block of a query's ranges | That query |
| The record of a write, during its commit or up to 64 entries before its turn; with it, the idempotency record of a write of up to 1 KiB | That log entry, and the later ones of its partition |
| The records of remote changes, when they are staged; those of a backlog, when they are admitted | The admission, and the later entries |
| The blocks of an index flush or of a term scan. Other leaves are [merged on another thread](leaf-merges.md). | That step |
| The next 64 blocks that must leave an index's log | Nothing |

## Reads whose keys are not known in advance

A query's inner blocks, scans, the lists of conflicts and floors, and the scrub's index check find their keys as they go.

| Option | Result |
| --- | --- |
| Run the step on a snapshot, on another thread | Kept for verification and the later steps of queries, which had snapshots already. A snapshot copies an index's list of leaves and adds a layer to every read, which is too much for each page or scrub step. |
| One prefetch for each caller | Not built. Each would repeat its caller's logic. |
| A mode in which the whole store refuses unloaded reads | Not built. A read may merge an admitted delta, and aborting that would lose it. |
| **`NonBlockingReader`: abort the step, load the rows, repeat** | Kept. It remembers only which keys and ranges it has asked the loader for, so it makes progress even if those are evicted. Ranges double in size. A query switches to a snapshot after 8 aborts. |

The effect on latency with data beyond the memory was not measured. A reader of the backlog or the change feed loads its next chunk on another thread, once it is halfway through one. That has a test, but no measurement. These still read on the shard's thread: such a reader's first chunk, a small
block's neighbor when they join, the further partitions of a table whose last one fit in a batch, and the idempotency record of a large write or of a write to a cached record.
