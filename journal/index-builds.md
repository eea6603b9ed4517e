# Building and replacing indexes

## Problem

A build decoded each record on the shard's thread, about 26 per cursor. At 25 million records and the peak load it got a fifth of its idle rate, and requests failed. Replacing an index failed its queries for the whole build.

## Decoding on another thread

| Option | Verdict |
| --- | --- |
| A snapshot per batch | Not built. Each snapshot freezes the write buffer, and every read passes through all frozen buffers. |
| Index the snapshot, and queue the posting changes of later writes | Not built. The queue would have to be checkpointed. |
| **A snapshot per 128 batches, and a set of the keys changed since** | Kept. The shard reads only those keys again. The saved state is still one position. |

A catch-up's publication changes records without writing them, so a batch also carries the generations under which it was decoded. A different one, or 4 MiB of changed keys, starts a new snapshot.

## Replacement

Storing both definitions in the catalog would need a later write to remove the old one, which must wait for every site. Instead each shard keeps the ready index that it already has.
It polls the site once its own build has ended, switches when no shard is building, and drops the old index a minute later. `ready` means that all gateways have switched.

Trying the new definition first and falling back was rejected: an unordered first page could succeed on the finished shards, and its cursor would then fail on the others.
A node that joins during the build has no old index, so as a gateway it answers `index_building`.

## Not built: dropping a table that has records

A drop still needs an empty table, and still reads its tombstones. A drop without deletes must act as one observed-remove of all keys: a replicated delta per partition that carries the dropping site's vector,
and that catch-ups, backups and salvages carry too. Reads would filter entries that the vector covers, and a background sweep would delete them, with their postings. A range deletion alone would lose concurrent writes from other sites.
