# When a node gives up its files

## Problem

An independent tester failed the reads of all three nodes' data files for 2 s, as a path failover of shared storage does. No byte was damaged, but two nodes restarted
empty and the site needed a salvage, in 3 of 3 runs. [An earlier fix](bugs/unreadable-file-crash-loop.md) had made every failed read of the store count as corruption. It had also made unreadable
log blocks read as zeros, so by the code the same outage during a start would have cost every node its log. The same tester found the opposite fault in the small files: an unreadable
`log/end0` or `log/owner` failed every start. Each kind of file had its own rule, and none asked whether another copy existed.

## Rule

`ShardOpener` decides at a start. A running node only halts, and leaves an empty marker file that says "corrupt" or names the unreadable store file.

1. A failed read is repeated for 10 s. If it succeeds, nothing was damaged.
2. Corrupt or still unreadable files are quarantined only while `RefillCheck` finds, for each of the shard's groups, a majority of other voters that hold their data.
3. Until then the shard waits. If its files open, it starts on them after 10 s instead, and keeps its marker.
4. Such a damaged shard leaves leaderships and snapshots to sound voters. Its node exits once no group needs it, so that the next start can quarantine it. Of two damaged nodes, the lower id goes first.

The 10 s decide only whether an outage costs a refill, never whether data survives. A shard reports no complete replica while it asks, and its empty successor reports no replica until that is
refilled. Of two members of a three-voter group, at most one can therefore get a yes, however their starts interleave. The files are read once more after the peers' answer, so the last node to
notice the end of a shared outage keeps its files too.

Independent tests on real processes found two waits without an end in the first version:

- The shard asked only the founders in its configuration, and learned other nodes from their answers. After two of three founders had been replaced, nobody answered. It now also asks each node of its site that sends it any message.
- A crash between the two `owner` files at a node's first start counted as damage. The peers had no layout to answer from, because the site's creation waited for this node. A shard without any segment or table file holds no write or vote, so it needs no answer.

## Options

None of the rejected options was built.

| Option | Verdict |
| --- | --- |
| Read again after the restart, then quarantine | The supervisor restarts a node after 2 s, so a slightly longer outage empties the site. Any fixed delay has that flaw. |
| Start empty, and move the files back if no refill comes | The peers have seen the empty shard's generation by then, and take the old files for a rollback. |
| Ask a peer's `/readyz` | It says nothing about single partitions. |
| Ask the coordinator | Its view lags, so it can say yes to two nodes, and it may itself lack a majority. |
| Ask each peer's shard for its replicas | Chosen. It costs two message types, which only a damaged shard causes. |
| Wait before any shard starts | Two nodes with different damaged shards would wait for each other forever. The intact shards therefore start first. |
| Wait also if the files open | Two nodes with one corrupt block each would wait forever. Running, they refill each other in turn. A node may halt at that block again. If the marker came from an inconsistent index, the shard [builds its indexes again](bugs/damaged-shard-serves-wrong-index.md). |
| Count only confirmed peers | Two unconfirmed peers need the third replica's abstention, so all three would wait. |

## Replacing only the store

Rule 2 needs both peers, because an empty shard has forgotten its votes. But the votes are in the log and in the metadata table, and a bad block is nearly always elsewhere. So if a damaged shard halts again, or
its store does not open, it opens that one table read-only, and writes its Raft states, layout and catalog to a new store, with each replica marked as having no state. The log stays in place, so the files keep their identity and lineage.

No vote or entry is lost, so safety depends on no peer. To lose no data either, the shard requires for each group a running, undamaged voter whose log reaches the checkpoint's applied index. It passes later entries on itself.
The old store is quarantined with a copy of the log, so a salvage can read it. This is not done at the first halt, because a damaged shard keeps all partitions available, whereas these wait for their snapshots.

Without such a voter, the shard [suspends the replica](bugs/damaged-shard-halts-again.md) whose row halted it.

If the manifest, the metadata table or an owner file is lost, the checkpoint's votes and log ends are lost too. The shard then equals an empty disk: it may have acknowledged a write that only the absent peer holds, and no running node can tell. It must not vote before its refill.

An independent check agreed only for a lost metadata table. A lost manifest leaves that table's files intact, so RocksDB's repair of a copy might recover the votes. A lost owner file leaves all votes, and the shard's second owner file.
Such a shard therefore differs from an empty disk, and both fixes are left to try. Its wait loses nothing, and needs a second failure.

## Bad sectors in the log

The log survives a few garbled frames [on several nodes](bugs/two-bad-frames-stop-site.md), and one garbled end mark. Quarantining for a bad sector would lose that. So if exactly one segment or end mark has
at most 8 unreadable blocks after the 10 s, and the same ones in two successive attempts, a copy with zeros in those blocks replaces it, and the original is kept. That needed no peer at first, until [an outage of one block on two nodes](bugs/log-block-zeroed-on-two-nodes.md) destroyed a write. `FileDisk` no longer hides any read error. The node's `identity` file only repeats the owner files, so it is written again after the 10 s.

## Salvage

Peers can still fail between a quarantine and the end of its refill. `curie server --salvage` then runs the quarantined files. Their replicas exchange no message, because they lack whatever their successors
acknowledged. Reading both sets of files in one run would need two instances of a shard, whereas a rejoin already merges several salvages. In this mode a failed read omits its partition from the next salvage and does not halt the node.
An ordinary node still halts, because the salvage would otherwise choose an older replica without a warning.

## Costs

- A node with an unusable shard opens no client port while one of that shard's groups lacks a majority. Before, it started empty and served the other partitions.
- A start scans its log once before the recovery reads it; not measured.
- Refill queries are not relayed, so a cut link inside the site delays a quarantine.
- A store that RocksDB cannot open cannot be salvaged. The rest of a partition with a corrupt block is saved as an [estimate](bugs/salvage-omits-partition-of-bad-block.md).
- The simulator has no corrupt store, so only real nodes test this: `DamagedSiteTest`, `ShardOpenerTest`, `FatalErrorTest`, and the unit tests `RefillCheckTest` and `UnreadableBlocksTest`.
