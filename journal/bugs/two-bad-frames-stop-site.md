# One bad frame on each of two nodes stopped the site

- **Found by** an independent tester of the known bugs.
- **Symptom:** after one flipped bit in each of two logs, no group elected a leader, although every write had two good copies.
- **Cause:** recovery dropped everything after a gap. No replica of the shard knew what it had acknowledged or voted for, so all abstained.
- **Fix:** each frame starts with a summary of the previous one, and once a second of the whole log. Updates name their previous term, so those after a gap
  can be replayed. A replica that did lose entries keeps the later ones as a *detached log*. It votes by that log's end, does not count its own vote, and offers
  its entries to candidates that lack them.
- **Rejected:** a bound from the later frames alone says nothing about an idle group or a lost vote. A bound without the later entries still blocks a group
  whose intact replica lagged, which it does whenever nodes stop one after the other.
- **Regression:** an independent tester of the fix killed a refilled node before its checkpoint, and it halted at every start. The replay of a long log met later entries before
  the refill of the lost one, and applied that one without its data. It now restores entries only in index order.
- **Cost:** about 6 bytes per frame, 7 more per group in the previous frame, and one per update. Two record types, and an optional part of a checkpoint's replica.
  A damaged log is read up to twice more at the start. Speed was not measured.
- **First attempt:** the detached entries stayed in memory, up to a twentieth of the heap. That tester made the intact replica lag further, and the start then dropped the
  only copies. They are now rows of the store, and offers carry a commit index, so that the candidate can apply them.
- **Rows:** a tester saw in the code that a gap in a replaced suffix hid a later term's rows from the offers, and that a shorter update overwrote a longer one. Each row now holds one entry,
  and each term gets an offer (`DetachedUpdatesTest`).
- **Limit:** nothing covers a frame with a start or a replica's creation or destruction. Such damage still makes the whole shard recovering.
  See also [the last frame](last-frames-stop-site.md) and [salvages](salvage-drops-writes-after-gap.md).
- **Tests:** `DamagedFramesTest`, `DamagedReplicasTest.intactReplicaRefillsTwoWithOneBadFrameEach`.
