# Frames per operation

## Problem

In a simulated site of 40 nodes at the target rate, a request caused 6.4 frames, of which 4.4 belonged to Raft and its read rounds. Every iteration with a read sent a request to
two to four peers, and a round trip of 2 ms spans several iterations. On separate machines each frame also passes through a tunnel, which took 0.9 of a node's 4 cores.

## Options

| Option | Verdict |
| --- | --- |
| **One round in flight per peer.** A request waits for the last one's reply, for a batch that leaves anyway, or for the next tick. | Kept for slow round trips |
| **Appends and their replies wait too,** up to 16 KiB. Two busy peers then pass one batch back and forth. | Kept for slow round trips |
| A leader asks one follower, and hedges after two round trips or 2 ms (4fca1ca6) | Removed |
| **Queries [take turns](query-rotation.md)** among the shards | Kept |
| The second follower gets its entries late, and syncs them with other entries | Not built. A write would wait for one follower instead of the faster of two. |
| No heartbeat beside an append | Not built. The heartbeats of a tick already share a frame, so it saves an estimated 1 to 2 µs per operation. |
| One call for all shards of a node | Not built. The calls share a frame already; it would save a third of a scatter's frames, and make each part wait for the other shard. |

None of them changes what confirms a read: they only decide when, and whom, to ask. Holding needs no timer, because a peer that is slow to reply would not have read the batch sooner.

## Simulator

`RegistryMixBenchmark 40 RATE` has one shard per node and round trips of about 2 ms, and charges 50 µs per frame. Each cell is one window of 0.5 s, and each row adds to the one above. Times are p50/p99 in ms.

| 1,875 requests/s per node | Frames | Of these, Raft | Write | Get | Postcode page | Frames at 3,750/s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 6.38 | 4.43 | 4.5/13.9 | 3.2/11.7 | 7.8/18.9 | 3.37 |
| One round in flight, and one follower | 3.96 | 1.99 | 3.9/12.2 | 3.1/11.1 | 8.0/19.2 | 2.72 |
| Appends wait | 2.78 | 0.80 | 6.2/14.4 | 3.6/13.1 | 8.6/21.3 | 1.99 |
| Queries take turns | 2.08 | 0.84 | 6.0/12.7 | 3.5/11.2 | 9.1/21.2 | 1.16 |
| **Both followers again, and only slow round trips** | 2.07 | 0.83 | 6.0/13.4 | 3.4/12.3 | 9.1/22.2 | 1.19 |

The last row's code has 0.62 frames per request with 3 nodes, and 1.17 with 9. So a site of 40 still needs 1.8 times the frames of a site of 9, mostly for the replies to pages.

## Processes

The reference set-up ran with 200,000 records on an idle machine. A temporary switch changed the variant every second, for 28 s per rate, and traces cost a few percent.
Here every round trip counted as slow. CPU time is that of the shard's thread. The p99 leaves out requests that met a collector's pause.

| | Frames per operation | µs per operation | p99 of writes, reads and pages, ms |
| --- | --- | --- | --- |
| 25,000/s, before | 2.75 | 336 | 9.9, 6.9, 9.0 |
| One round in flight, and one follower | 2.12 | 333 | 10.6, 7.6, 9.5 |
| And appends wait | 2.02 | 333 | 11.0, 7.6, 10.5 |
| 45,000/s, before | 1.44 | 225 | 15.5, 12.0, 17.3 |
| One round in flight, and one follower | 1.12 | 225 | 15.3, 12.0, 17.0 |
| And appends wait | 0.92 | 221 | 16.8, 12.4, 18.1 |
| Saturation, before | 0.32 | 135 | 44, 39, 52 |
| One round in flight, and one follower | 0.28 | 135 | 42, 37, 48 |
| And appends wait | 0.19 | 132 | 39, 32, 47 |

## Decision

**On loopback, a third fewer frames saved 1% to 2%, and below saturation raised the p99 by about 1 ms.** So batches are held only while the smoothed round trip to that peer is at least 1.5 ms,
which means a slow network or busy shards. Faster peers are asked at once, as before. With that rule, the reference run had 1.40 frames per operation at 45,000/s, and 0.24 at saturation.
A site of 24 nodes on loopback held next to nothing at any rate. **The gain on a slow network is shown only in the simulator.**

Asking one follower was removed. Behind slow round trips both followers are asked all the time anyway. On loopback the iterations hardly fell with the frames, probably because the hedge's timer woke the shard instead.

## Wrong guesses

- That a frame costs 50 µs. That figure divided the cost of sockets and iterations by the frames. A frame that is left out saves about 20 µs at most, because clients' requests and the log wake the shard just as often.
