# Frames per operation

## Problem

A peer frame costs about 50 µs at its two ends, whatever it carries. In a simulated site of 40 nodes at the target rate, a request caused 6.4 frames, of which
4.4 belonged to Raft and its read rounds. Every iteration with a read sent a request to two to four peers, and a round trip of 2 ms spans several iterations.

## Changes

- **One round in flight per peer.** `StatusExchange` holds a request back until the last one is answered. It still leaves with any batch that is due for another reason, and at the next tick, in case a message was lost.
- **A leader asks one follower.** `HedgedRounds` chooses when the flush knows all its output. It prefers a peer that is asked anyway, then one that gets a batch anyway, then an idle one, and the
  lower round trip among equals. It asks the other peer after two round trips, within 2 to 20 ms. Under load the next read is an earlier hedge, since it finds the first peer busy, and its reply confirms all earlier rounds.
- **Queries [take turns](query-rotation.md)** among the shards.

None of them changes what confirms a read: they only decide when, and whom, to ask.
