# Concurrent reads stopped nodes with `OutOfMemoryError`

- **Found by** independent testers of access control and of the features of 0.3.0.
- **Symptom:** a few hundred concurrent scans, first feed pages, history pages, snapshot reads or import previews stopped a node, some with 1 GiB of heap. Scans, multi-gets, feeds and shared counts also went on after their clients had left, and an exception on a reader thread halted the node.
- **Cause:** a replica ran any number of these reads, and each kept loaded or rendered records between its steps. Only the gateway's replies and the index reads had a budget.
- **Fix:** `ReplicaServer` gives every request a `ReplicaCall`, and `ReadDemands` states the most that each kind holds, in a switch without a default. After its barrier a read waits in `ReadQueue` for that memory. All further steps go through the call, which checks the cancellation and turns an exception into `internal`; `ArchitectureTest` forbids other ways. The store runs at most 16 loads of ranges, and a gateway keeps a quarter of its request limit from the reads that can queue.
- **Failed attempts:** the heap had no room for another share, so the cache gave it up. Without the gateway's quarter, queued scans made it refuse small gets. Charging actual sizes was not built: a size is known only after the load, and a refusal then wastes the work.
- **Cost:** the heap's cache shrinks from 43% to 40%. A shard with 1 GiB runs about four such reads at a time, and one with 256 MiB two. Throughput was not measured.
- **Tests:** `RequestBurstTest`, which fails for a kind of request that it does not list; `ReplicaCallTest`; `ReadCancellationTest`.
