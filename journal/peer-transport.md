# Peer transport: silent cuts and shared connections

## Problem

A cut link does not close TCP connections. The kernel retransmits with exponential backoff, so after a long split an established
connection can stay quiet for up to two minutes after the heal, and a middlebox may have dropped its state for good. Replication
should resume within about a second. But a cut can also be one-way, and then the direction that works should keep working.

## Options

| Option | Outcome |
| --- | --- |
| TCP keepalive or `TCP_USER_TIMEOUT` | Not built. Both see only the first hop, so a proxy or tunnel that accepts bytes hides the cut. |
| Ping, and close on timeout | Not built. Behind a proxy, a cut of the return path would close a connection that still delivers, and no new handshake can complete. A ping that waits behind a 20 MB message would also close a healthy slow link, again on each retry. |
| Acknowledge progress, and replace before closing | Chosen |

The acceptor sends one byte every 500 ms if any bytes arrived, even part of a frame. After about a second without one, the dialer
starts a second connection and keeps sending on the first. Whichever proves alive first wins. A wrong suspicion therefore costs a
handshake and no messages.

One timeout for connection attempts cannot be both long enough for a slow path (TCP, TLS and the challenge are three round trips)
and short enough for a fast heal. So two attempts run: one for up to 10 s, and one that restarts every 700 ms.

## Measurements

Through a loopback proxy that discards bytes and never resumes a damaged stream, the time from the heal to the next delivered
message was 104, 184, 264, 398, 439, 621, 660 and 684 ms: uniform up to the restart interval, as expected. A real link adds its round trips.

The first version acknowledged every 250 ms. An idle node of a 5 x 3 cluster then woke about 100 times a second, and with up to 14
connections the acknowledgments could account for half of that, so the period was doubled. No gain was
measured: a later run, with other changes, averaged 120 to 137 wake-ups a second over all nodes, and 1.9% of a core on the shard's
thread. For the first two minutes the JIT compiler adds 2 to 7%.

## Other choices

- **Between sites, one connection per direction and traffic class.** No tie-break is needed when both ends dial. Bulk transfers have their own
  connection, because a priority queue in the process cannot overtake bytes that are already in the kernel's buffer.
- **One zstd stream per connection, between sites only.** Frames are small, and most of their redundancy is with earlier frames. The
  window is 128 KiB because each link has its own context. Frames under 512 bytes skip zstd. Neither value has been tuned.
- **The HMAC challenge runs inside TLS too.** There is one handshake to test, and two clusters under one corporate authority cannot mix.
- **Messages for a node that is down are dropped,** not queued: every protocol above retries with fresher state.

## Sharing connections inside a site

A prototype on 0.1.0 had lowered the p99 by 25 to 45% with one connection per pair of nodes. The commit `25a01bd6` builds three kinds of sharing and two kinds of
pacing, and switches between them every 6 s. Raft's messages always went directly between shards of equal index.

One site of 40 machines with 4 cores and 2 shards served the registry mix on 1 million records at 150,000 operations a second. A cell has two intervals of 5 s.
A latency is the median over 8 clients, because single clients [stalled](large-sites.md#the-clients-stalled). Packets include the tunnel's own, so only their ratio is given.

| Connections | Pause after a flush | Write p99, ms | Read p99 | Page p99 | Packets | Cores of the process | Of the machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Per shard pair and direction | | 77, 89 | 53, 77 | 151, 144 | 1 | 1.16, 1.09 | 2.69, 2.62 |
| **Per shard pair** | | 63, 70 | 45, 49 | 130, 137 | 0.92 | 1.12, 1.14 | 2.63, 2.67 |
| Per shard index; the receiver forwards | | 75, 68 | 60, 46 | 133, 130 | 0.85 | 1.11, 1.14 | 2.60, 2.66 |
| Per node pair; both ends forward | | 68, 70 | 47, 50 | 118, 140 | 0.81 | 1.12, 1.13 | 2.60, 2.64 |
| Per shard pair | 0.2 ms per socket | 75, 81 | 44, 52 | 130, 147 | 0.63 | 1.08, 1.06 | 2.47, 2.52 |
| Per node pair | 0.2 ms per socket | 58, 83 | 39, 66 | 115, 133 | 0.57 | 1.18, 1.14 | 2.49, 2.52 |
| Per shard pair | 2 ms | 66, 85 | 45, 54 | 124, 175 | 0.75 | 1.13, 1.29 | 2.62, 2.78 |
| Per shard index | 2 ms | 68, 65 | 48, 46 | 130, 144 | 0.67 | 1.19, 1.14 | 2.60, 2.59 |
| Per node pair | 2 ms | 79, 63 | 63, 50 | 144, 127 | 0.58 | 1.21, 1.13 | 2.55, 2.50 |

- **Two-way connections were kept.** They halve the sockets, and a reply carries its request's TCP acknowledgment. Their gain in p99, 10 to 28%, is an upper bound:
  clients that were catching up added 4 and 11% of load to the first row, and up to 25% to the last two.
- **One connection per node pair was removed.** It gained no latency or CPU time on top, and makes a shard's requests wait for up to two other shards.
  The prototype's gain probably came from the pacer of that time, whose pause grew with the number of sockets. More than 2 shards were not compared.
- **Pacing stays removed.** A third fewer packets saved 5% of the machine, and raised the median by 2 to 7 ms. Context switches stayed at 44,000 to 51,000 a second in all rows.

A connection that either end may have dialed needed three rules:

- Any bytes count as an acknowledgment, and an end that has sent nothing sends an empty frame. If one direction loses bytes, one end therefore hears nothing, and replaces the connection.
  Demanding explicit acknowledgments would suspect a healthy connection whenever they wait behind megabytes of data.
- If both ends dial at once, both connections stay open, and the higher node sends where the lower one does. Closing one would lose the first messages of every busy pair.
- The challenge names the acceptor's process. A node that has only accepted connections would otherwise be unknown to its peers, which would then admit a second copy of it.

With 8 shards a node, 2 x 3 nodes on one machine passed a heal under load, and `curie check` found no violation in 210,506 operations with faults.

`LargeMessageLimit` stays outside the memory budget. It bounds the heap of another site's node, and needs acknowledgments and a timeout, which no account of the budget has.

## Sockets per shard index

With a connection for each pair of shards, a node of 8 shards had 2,496 sockets inside a site of 40. A shard now connects only to the shards of its own index, which makes that 312.
Each message names its destination shard, and the receiver passes it on through the bounded queue between siblings. This is the third row of the table above, which had the same CPU time
and 8% fewer packets with 2 shards. It was not measured again, nor with more shards.

The receiver forwards, not the sender, so that a query for all shards of a node is one frame, and so that each shard keeps its own bound on unsent bytes. Raft's messages are never forwarded.
A forwarded message waits for one more shard, and is dropped if that shard's queue is full. With 3 shards on each of 2 x 3 nodes, `curie check` found no violation in 75 s of faults.

## A late frame selected a cut connection

`replacesATwoWayConnectionThatLostBytes` once timed out on a saturated machine. The higher node sends wherever the lower one last did. If a frame on the old connection arrived after the replacement's handshake,
it returned to the old one, whose other direction was cut. It then dialed, in vain if that direction stayed cut, although the replacement was open. Any further message of the lower node
would have corrected that, so servers, which send heartbeats, were hardly exposed. A link whose connection is silent now first moves to a newer open one.
`returnsToTheReplacementAfterALateFrameOnTheCutConnection` delays such a frame. The original run left no trace, so this cause is inferred.

## A malformed endpoint could stop a site

`setEndpoint` threw on a malformed `host:port`. Endpoints come from an operator through the control group's log, and an exception in
a shard halts the node, so one typing error could have stopped every node of a site, again at each restart. It now logs a warning.
