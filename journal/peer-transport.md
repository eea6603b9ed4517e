# Peer transport: noticing a silent cut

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

- **One connection per direction and traffic class.** No tie-break is needed when both ends dial. Bulk transfers have their own
  connection, because a priority queue in the process cannot overtake bytes that are already in the kernel's buffer.
- **One zstd stream per connection, between sites only.** Frames are small, and most of their redundancy is with earlier frames. The
  window is 128 KiB because each link has its own context. Frames under 512 bytes skip zstd. Neither value has been tuned.
- **The HMAC challenge runs inside TLS too.** There is one handshake to test, and two clusters under one corporate authority cannot mix.
- **Messages for a node that is down are dropped,** not queued: every protocol above retries with fresher state.

## A malformed endpoint could stop a site

`setEndpoint` threw on a malformed `host:port`. Endpoints come from an operator through the control group's log, and an exception in
a shard halts the node, so one typing error could have stopped every node of a site, again at each restart. It now logs a warning.
