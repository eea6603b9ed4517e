# Fault injection on one machine

## Problem

Five sites must run on one machine with an 80 ms round trip, a bandwidth cap and link cuts, without
root, and without test code in the server's network path. Heal times and remote visibility are
measured through this emulation, so its own queueing must not distort them.

## Options

| Option | Verdict |
| --- | --- |
| `tc netem` with network namespaces | The most faithful, but needs root, and the development kernel has no netem. Not built. |
| Delay and drops inside the server's transport | Would test a path that production never runs, and count as server CPU. Not built. |
| A general TCP fault proxy | Such proxies limit each connection, but the cap here is for the sum of all connections between two sites. Not tried. |
| A small Netty proxy with one listener per (source site, target node) | Chosen. The listener's port identifies the link, so the proxy parses nothing and carries TLS unchanged. |

## Decisions

**A cut retains bytes instead of discarding them.** A TCP stream cannot have a hole. Discarding
would need a reset at the heal, which tells the nodes about the heal sooner than a real network
does, and senders would never feel backpressure. So a cut stops reading and delivering, and a close
travels as a segment like any other.

**Connections opened during a cut are the exception.** Nodes reconnect every few seconds, so
retaining those would accumulate sockets for hours and replay stale handshakes at the heal. They are
read and discarded, never forwarded, and closed at the heal. One inaccuracy remains: the kernel
accepts the connection, so a node sees a handshake timeout instead of a connect timeout.

**Fair queueing instead of one FIFO per link.** By calculation, a FIFO with nine bulk connections of
256 KiB each would add 1.9 s to a live message at 10 Mbit/s. Start-time fair queueing with segments
of 1 ms of link time adds about one segment.

Measured with nine saturating connections and one ping-pong connection in the same direction, 60
round trips per row, 80 ms configured, on a shared 32-core machine:

| Cap (Mbit/s) | Delivered (Mbit/s) | Round trip, median / maximum (ms) | Proxy cores |
| --- | --- | --- | --- |
| 1000, no bulk traffic | | 82.4 / 93.3 | |
| 1000, first 5 s | 1000.3 | 82.7 / 87.2 | 0.50 |
| 1000, warm | 1000.2 | 82.5 / 83.7 | 0.18 |
| 67 | 67.0 | 83.0 / 84.8 | 0.11 |
| 10 | 10.0 | 82.9 / 84.5 | 0.07 |

The excess of 2.5 ms is present without load too. The likely cause is the selector's timeout, which
is rounded up to a millisecond in each direction. It errs against the store, so it was left.

**The control port carries no commands.** A connection only makes the proxy reload its private
configuration file and report its counters. That needs no authentication, and a restarted proxy
gets the same cuts.

**Processes are identified by their command line, not their PID.** A PID file outlives a reboot.
Also, in a container whose init does not reap, a killed node stays a zombie, which
`ProcessHandle.isAlive` reports as alive; the wait for an exit therefore reads the state and the
thread count from `/proc`.

**Heaps follow the machine's memory.** The first default was a 1 GiB heap and a 256 MiB cache per
node. With a million 2 KB records a node then occupied 1.55 GB, so fifteen would not fit in 24 GB.
With 512 and 128 MiB, the same data, a split and a heal, it occupied 0.95 GB.

**No class data archive.** An archive recorded from a node cut a node's CPU time to readiness from
4.5 s to 3.0 s, and one `curie get` from 1.7 s to 1.1 s (single runs on a busy machine). Recording
it needs a training run after every build, which would cost more than most starts save.

## A wrong guess

The command's HTTP client first gave up on an attempt after 3 s. A node without a majority answers
`no_quorum` after 4 s, so every certain refusal was reported as `outcome_unknown`, and the test of
that promise failed. The first attempt now waits 6 s.
