# A site is one actor, and orders its history in epochs

## Problem

Every site must accept writes during a split, merge without losing an edit, and never show an effect before its cause, across keys. A site
has up to 100 nodes, which crash and lose disks. The metadata must not grow with the nodes, the clients or the length of a split.

This design preceded the code. The alternatives were rejected by reasoning; none was built or measured.

## Who issues dots

| Actor | Verdict |
| --- | --- |
| Each client | Exact, but vectors grow with the clients. |
| Each node, with no leader | No consensus on the write path. But vectors grow with every node and every lost disk, two writes in one site can conflict, and `require` has no order to be checked in. |
| **Each site, with a Raft group per partition** | One vector entry per site, and linearizable keys within it. A partition without a majority refuses writes. |

## Causality across keys

| Option | Verdict |
| --- | --- |
| Each write lists its dependencies | The lists cannot be collected during a split, and each costs a check on another partition. |
| One stable time for all sites | One site that is cut off stops the updates of all the others. |
| A stable vector, with reads at a snapshot | Needs several versions of each key. |
| Clients carry a token, and reads wait for it | Misses causes that pass between clients outside the store. Kept only for moving between sites, as `Curie-After`. |
| **One vector per epoch; remote changes are staged, then admitted for the whole site** | No dependency per write, one version per key, and no token. |

A vector alone is not enough. If B saw more of A than C did before A was cut off, B's later writes stay invisible in C. So sites relay
each other's deltas.

## What it cost

- Each write first reads the current epoch from a majority of the control group. [large-sites.md](large-sites.md) has the load that this
  puts on its members.
- An admission applies a whole epoch of remote writes at once, which bounds the rate within a p99 of 10 ms; see [tail-latency.md](tail-latency.md).
- A catch-up is causal only as a whole, so it appears at once; see [heal-flow-control.md](heal-flow-control.md).
- Absence means deletion, so lost data must never pass for current data. That took three mechanisms: for a [replica](damaged-replicas.md),
  for an [empty site](site-bootstrap.md) and for a [rolled-back one](ending-incarnations.md).

## What changed from the first plan

| First plan | Replaced by |
| --- | --- |
| A dot names its epoch, and the site's vector is every record's context | [A sequence per partition](dots-per-partition.md) |
| Only leaders serve reads | [Any replica, after a barrier](read-barriers.md) |
| One write-ahead log per node | [One per shard](shared-log.md) |
| RocksDB sees every write | [A write buffer and checkpoints](write-back-store.md) |
