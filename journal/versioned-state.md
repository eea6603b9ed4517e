# Versioned state

## Problem

`PartitionState`, `ControlState`, `ShardState` and the index definitions told their formats apart by testing for remaining bytes. `CatchUp`, `ChangeIndex` and
`StagedRows` did so by an impossible value in an old field. A new field could only go at the end of a row, so a partition's eight parts were interleaved in the
order of their history, and most had two places that saved them. No field could be removed, and every live class held its old readers.

## Options

| Option | Verdict |
| --- | --- |
| One version for a partition's whole row | Not built. Each change of a part would need a converter for the whole row. |
| One row per part | Not built. A checkpoint would write eight rows per partition instead of one. |
| Converters that construct the current records | The first plan, because the compiler finds each converter that lacks a new field. Not built: the old reader would depend on the classes that a redesign deletes, and `migration` would form a package cycle with the log's decoders. |
| Converters from bytes to bytes, and one row with named, separately versioned parts | Chosen. The old layouts are declared in `migration`. A forgotten converter shows only in the upgrade tests, so `StoredFormat` refuses trailing bytes. |

Each module opens its own state and cannot depend on a higher one, so there is a `migration` package per module.
The rows of partitions and of index definitions began with no version, and no first byte was free. They moved to new keys, so the old key identifies the old layouts.
The names, lengths and versions of the parts add about 85 bytes to a partition's row.

## What stays outside `migration`

- The rules by which old log entries replay: `Mutation.Rules`, `isVersion1Admission`, and the old tags of `Command` and `ShardRecord`. They are behavior, and no conversion can replace them.
- `Reindexer`, which changes the postings for `IndexMigration`. Moving it would make the record store's internals public.
- Optional trailing fields of values that are stored per record or per write, such as `Resolution` and `OutcomeGroup`. A version would cost a byte each and a rewrite of all rows.

## What the fixtures found

Making `CatchUp` a plain record broke one row that embeds an `Epoch`, in the catalog cache. The existing upgrade tests and 30 seeds passed, because no fixture of 0.2.0 held a catch-up.
One of the 12 new disk images failed on it: a node that was upgraded while it applied a catch-up did not start.

`HealImageWriter` opens each node's checkpoint after every simulated millisecond, and saves all disks once a partition is in the required phase. So an image's phase is checked by the code that wrote it.
With 256-byte chunks no admission was large enough to stay unloaded; with 32-byte chunks one was.
Commit 480df3e4 finishes an admission before a checkpoint, so the condition for its `stream-admitting` image was a partition with both applied and staged remote deltas.
