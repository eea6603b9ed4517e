# A site switches its format version as a whole

## Problem

Up to 0.3.1, each release refused the nodes of all others, so an upgrade stopped a whole site and split it from the rest. Release 0.4.0 adds messages and log entries, and must run beside 0.3.1, whose decoder throws at an unknown tag.
A tag can reach an old node in four ways: directly, through a relay (which decodes what it forwards), in a Raft log, and in a state transfer.

## Options

| Option | Result |
| --- | --- |
| Ask the handshake of each connection | Covers only the first way. Any node of a site may relay or forward, and a log entry outlives the membership that it was proposed for. Every pair of nodes would also be a mixed state to test. |
| One switch for the whole cluster | Simplest, but one site that is down keeps all others on the old protocol. |
| One switch for each site, in its layout | Chosen. The layout is already committed, durable and known to every shard, and it lists the nodes, so the switch is atomic with additions of nodes. |

The coordinator raises its site's version once the last handshake with each node of the layout has shown it. The founder of a new site does the same for the first layout, so that a new site never runs the old protocol.
The versions are a flag and a list at the end of the layout, which only a site that has switched writes.

Sites tell each other in one new message. It goes only to a node whose direct handshake had version 6, and that node forwards it only if its own site has switched. It is repeated until the answer is committed, so an upgraded cluster sends none.

A route through a third site is the one case in which the answer can turn false again. Forbidding such routes through an old site would have kept it monotonic, but would have lost a working path in the middle of an upgrade.

## Checking it

The first plan was a check in `Network.send`. It cannot see into log entries and state transfers, which are opaque bytes by then. It would also reject a legal case: a shard with an outdated layout that answers a request of version 6.

So the check is in the decoder. `@Since` makes the generated codec call `FormatVersion.checkDecodable`, and a simulated node of version 5 runs with a thread-local limit. It then fails where a real one would, whichever way the bytes came. On a real node, the check reads one static field.

That finds a tag that was sent too early. It cannot find a changed meaning of an old message, because the simulated old node runs the new code. `bin/test-upgrade` covers that with the real 0.3.1.
