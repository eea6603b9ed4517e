# Forwarding writes, and saying "not applied"

## Problem

`no_quorum` promises that a write was not applied. A gateway that forwards over a network which loses, duplicates and
reorders messages can rarely be sure of that.

## Options

1. **Retry under an idempotency key, and trust refusals.** The key makes retries apply once, but a refusal proves nothing.
   One copy of a duplicated call can be refused by a follower, and the other applied after that node has been elected.
   And a call to a dead node gets no answer at all, so a site without a majority would report `outcome_unknown` for most
   writes, where users expect a refusal.
2. **Filter duplicates at the receiver.** That fixes the first case until the receiver restarts, and not the second.
3. **Confirmed channels.** Chosen. The receiver issues a random channel id and keeps a replay window for it. A restart
   forgets the id, so late duplicates are not run. A timeout closes the channel, and a write also reconfirms one that was
   idle for 250 ms. Until it is confirmed the write stays at the gateway, which therefore knows that it was not applied.

Options 1 and 2 were rejected on these counterexamples, without being built. The cost of option 3 is one more round
trip for the first forwarded write after an idle period. The idempotency key is still needed for retries after an
unknown outcome, and partitions remember rejections under it too: otherwise a late first attempt could apply after the
second had reported `precondition_failed`.

## Timeouts

One timeout cannot suit both a write and a count of millions of rows. A server sends a heartbeat for each call that has
run for 100 ms, and a client gives up after about 600 ms of silence. Silence is counted in timer ticks, so a
paused gateway does not blame its peers when it resumes.

## Bulks

Operations on one key run one after another. Proposing them together would be faster, but if the first got
`disk_full` and the second were applied, a retry of the bulk would apply them in reverse. The cost is one commit
round per operation on a key that repeats within a bulk.

A client's idempotency key is scoped to a record, because it is stored in that record's partition. Reusing it for
another record is a new write, not a 422; detecting that would cost every write a second partition.

## One request object, one proposal queue

A leader kept a write's closures in three queues: for the current epoch, for the [apply backlog](apply-backpressure.md) and for its branch. `ProposalQueue` now holds a `PendingWrite` through all three waits,
and that object is also its proposal's listener. Writes that wait for the branch thereby count against the bound on unapplied bytes, which they did not. Two waits stay outside it: an election precedes the leadership, and
a multi-get's hold on one key must not block the others. The leader decodes a write's key only while such a hold exists.

At the gateway, a `ClientRequest` carries the size, the deadline and the callback, so a write is measured once instead of twice. `RequestGateway` admits it, `ReplicaServer` executes calls, and `RequestRouter` connects them.

This simplifies more than it saves. Before it, the leader's whole path from `PartitionReplica.write` to the log was 0.4% of a shard's thread, and all of `RequestSize` another 0.4% (one site of 3 nodes, 12 partitions).
The affected classes allocated 0.62% of all bytes before, and 0.38% after (256 partitions, one profile each).

**One message for all calls to a shard was not built.** The transport already puts an iteration's messages into one frame, and sending all messages of all protocols was 0.8% of that thread. A batch would only
save the 17 bytes that name the channel in each call. Large sites forward more requests, but were not profiled.
