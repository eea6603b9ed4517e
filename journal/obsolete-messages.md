# Messages that outlive their meaning

Three simulator failures had one shape: a receiver acted on a message, or kept its content, after later events had voided it. `StaleInputTest` scripts each.

## From a previous incarnation

In seed 54141104 at `5c6451c4`, a site was rebuilt within 54 ms. Both incarnations offered a snapshot with the same term and tick, so a replica installed
the new chunks, of index 3, under the old offer's index 6. Only Raft batches named the incarnation.

The proposal was to add it to the snapshot messages. A review found it missing from credit grants, administrative requests, scrub digests and all calls
too. The last gave a wrong answer with no delay at all: a node that survived the rebuild had an open layout, read from replicas that had had no first sync,
and answered `unknown_table` for a table that existed. Now `Shard` wraps every message within a site in an envelope of 5 bytes, so a new protocol cannot forget the check.

## Duplicated administrative requests

In seed 54460756, the first attempt of `node.add` arrived after its retry and a `node.remove`. Each operation is idempotent, but pairs do not commute.

| Option | Result |
| --- | --- |
| Remember request ids | Not built. They would have to survive a change of coordinator, and be pruned by age. |
| Compare the layout's version | Not built. Moves change it constantly, and `backup.pin` does not change it. |
| **A nonce that each change replaces** | Chosen. It starts at random in each term. |

A request with another nonce is told the current one, which only a client that still waits can use. That costs one round trip, and `n` concurrent changes up to `n` each.

## Seals of a former leader

In seed 60007557 at `19aaace8`, a site showed an effect without its cause. Another site was rolled back by 300 ms, after it had sealed an empty epoch 29
in one partition, and then wrote in that epoch. [Log matching](ending-incarnations.md#detection) compares seals, but the receiver's leader had crashed, and
seals are volatile. Only its coordinator still had the seal, as the maximum of all reports, and admitted the epoch when the other partitions had it.

The coordinator now keeps only the reports of a partition's latest term. That alone leaves a window, since the origin may hear from the new leader before
the coordinator does. So a status counts as a match only once its sender has sealed an epoch that needed its own release. A new leader therefore asks for two
epochs without delay. Logging every seal was the alternative, at one entry per epoch in each idle partition.
