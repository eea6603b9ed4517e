# An old or cloned disk voted without a witness

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** A node that returned from a copy, or ran beside its copy, formed a majority that lacked acknowledged writes. When the other side returned,
  the site stopped or overwrote that side's writes.
- **Cause:** Only a peer that remembered a later log position, or a changed `peer_endpoint`, revealed the copy. Both sides reuse Raft terms, so log matching does not.
- **Fix:** Copied files are [recognized](#copies), and wait for both peers. A block-level image is [discovered](#discovery) when the sides meet.
- **Cost:** A moved or copied node needs both peers to answer before it votes. A shard writes a small file every 10 s, and sends each peer up to 800 bytes per shared node
  twice a second; not measured. The log and the checkpoint gain a record.
- **Test:** `ShardDirectoryTest`, `GroupHostTest.copyFromAnOlderReleaseNeedsConfirmation`, `UndetectedRollbackTest.returnOfTheWitnessLeavesBothSidesSalvageable`.
  Block-level images are a [limit](../limits-of-the-fault-model.md), unless `start_unconfirmed` is set.

## Copies

A shard stores the machine id, and the inode and creation time of `log/owner`. A restore over the existing files keeps those, so `log/marker` describes itself, and is replaced
at each start and stop and every 10 s. A released format has neither, and is a copy if its store's `IDENTITY` or `CURRENT` was created after the start that wrote it.

The change time of `log/owner` was tried first. It missed `rsync`, which skips that file, and a tester's `chown -R` cost a site its majority.

A copy from under 10 s before a crash has the last marker. The marker therefore also describes `log/marker.link`, a symbolic link that `cp -a` and `tar` must recreate. `rsync --inplace` leaves
an end mark whose change time follows its modification time, while `log/owner` is untouched. A tool that overwrites every file in place and follows links still looks like `chown -R`. So does `rsync --inplace` if a `chown -R` follows it: every content, inode and time then equals that of a node
that crashed when the copy was taken (`ShardDirectoryTest.rewriteInPlaceBeforeARecursiveChmodChangesTheIdentity`).
The first half of `endMarkThatWasRewrittenInPlaceIsRecognizedButARecursiveChmodIsNot` builds that node, and needs the opposite answer from the same files, so no rule passes both.
Distrusting every `chown -R` is the attempt above, which stops a site that has an intact majority.

## Discovery

A block-level image with the same machine id has the same bytes and inputs as a node that lost power when the image was taken, and that node must form a majority with
either peer. So it may serve old values and acknowledge writes. Waiting for all three after each restart would end the tolerance of one failed node.

Shards therefore store and spread the lineage under which each node has replicated. Two shards that know forked lineages of a node exchange no Raft or control message, and
raise an alert. A salvage saves each side, and a rejoin merges them. A counter that both sides continued is listed instead: the salvages hold only its totals, and 7 and 8 merge to 10 after a common 5, but to 14 after a common 1.

The rule is conservative: it also separates a witness that has no write of its own. It misses an image from the last second before the witness crashed, whose mark was not yet logged.
Comparing the logs or the partitions' branches instead would miss entries that the witness does not know to be committed.
That witness's disk equals one after two crashes before the commit, so only a later acknowledgment can help. A fix was built twice, and neither is in the repository. An entry committed once all voters held it, or a majority had logged
its holders' marks, which costs a second round of syncs. The second build discovered the image in the simulator, and on real processes with an ext4 image. But each of its variants failed fault tests that pass without it:

| Wait for the last voter before a round | Failures |
| --- | --- |
| 2 ms, asking all voters | A heal at 60% load refused requests, a briefly slow coordinator lost its role, and a read in `SlowStoreTest` took 1.2 s |
| 2 ms, asking the holders | No backlog formed in `SlowStoreTest`; with other seeds, reads took up to 1.3 s |
| The last round's time, up to 50 ms | The same, and reads beside shed writes took over 0.5 s |
| The same, up to 20 ms | A heal at 60% load refused requests |
| None | Two scenarios each of `SlowStoreTest` and `DamagedLastFrameTest` |

Neither a smaller write window nor moving reads off stalled followers ended the slow reads. Without the fix, `SlowStoreTest` failed 7 of 32 runs with various seeds, so the fix may only expose a weakness there.

A lineage from after a refill covers both sides of a fork. In a site of four or more nodes, wiping the restored node before the witness returned therefore hid the fork. A shard now keeps the old lineage
too, until it has compared it with all other members of that node's groups. Postponing the new one instead hid a later fork, as a tester showed. It also stores its diverged peers, and reports a silent
one while they share a group (`DivergenceTest`).

A tester lost the witness's writes by starting it after a first salvage had stopped its peers. A salvage now compares the lineages itself:
`UndetectedRollbackTest.repeatedSalvageSavesAWitnessThatStartedAfterTheFirst`.
