# The packages of a partition

## Problem

Release 0.3.1 had four classes that every planned change of the data plane had to edit. `PartitionState` had 700 lines and 106 commits, `PartitionReplica` 695 and 94,
`PartitionLeader` 505 and 77, and `PartitionProgress` mixed the release of an epoch with reports about heals and rollbacks in 21 components. The first two were at the linter's limit,
so any new line needed a split first. Thirteen salvage classes shared a package with the state that every write passes through.

## Decision

The classes were split by pure moves, before any redesign, so that a later change of behavior shows as such in its own commit.

| Former class | Its jobs, and where they went |
| --- | --- |
| `PartitionState` | `StateParts` opens and saves the stored parts. `CommandApplier` gives each command its meaning. `EpochAdvancer` takes pins and admits deltas and catch-ups. `RecordMerger` merges and reads records. The rest is the read-only view. |
| `PartitionReplica` | `LocalPartition` serves requests. `LeaderLifecycle` starts and stops the leader. The rest is Raft's state machine. |
| `PartitionLeader` | `CommandProposer` appends commands, `CatchUpLeader` receives and sends catch-ups, and `ProgressReporter` speaks to the coordinator. |
| `PartitionProgress` | `CatchUpProgress` and `BranchProgress`. Nested records are encoded inline, so the message's bytes are the same. |

`ArchitectureTest` orders the packages from `stream` and `catchup` through `state`, `epoch`, `propose`, `read` and `heal` to `leader`. Only the replica may use `recovery`,
and only it and the salvage may apply commands.

## What was left out

- **A package of its own for applying.** The applier calls the mutators of a dozen package-private parts. Moving it would have made them public, so that any code could change replicated state outside the log.
- **The progress report in `epoch`.** It reads the proposal queue, which needs the grant. It would have made a cycle, so it stays in `leader`.
- **The leader's half of a catch-up in `catchup`.** The state depends on that package, and the leader's half proposes the state's commands. Hence the small package `heal`.

Moving the salvage did cost visibility: it reads the partition's internal records, whose accessors are now public.
