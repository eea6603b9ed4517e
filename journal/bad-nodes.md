# One misconfigured node, or its clients

## Problem

Each of these stopped a node or a whole site, mostly with no message.

| Cause | Effect |
| --- | --- |
| Two shard directories of one node were swapped | Each reported the other shard's peer marks, so both healthy nodes concluded that they had been rolled back |
| A node and a copy of it ran | Each handshake replaced the other's connections and endpoint |
| All endpoints changed in `curie.yaml` | The stored layout overrode the file, so nodes dialed the old ones |
| A forwarded status named a site that the leader did not list yet | An index was out of bounds |
| 1,024 idle connections under a limit of 1,024 descriptors | The next checkpoint could not open a file |

## Decisions

**A foreign directory is refused, and a damaged one is refilled.** Refilling both is simpler, but a wrong mount order would then empty
all nodes of a site at once. The owner files have a checksum to tell the two apart. There is one in the store and one in the log,
since either can be swapped alone. Release 0.1.0 has none, so the upgrade trusts the directories that it finds.

**The process that is already connected wins.** A peer refuses another process of a node while the first has sent anything in the last
2 s. Letting the newest win would hand a healthy node's place to a stale copy. A refused process does not exit, because no peer should
be able to stop a node. A restart is not delayed, since the old connections close.

**A dialer tries every endpoint that it knows.** Any fixed precedence fails somewhere: the file is outdated when one node has moved,
and the layout when all have. The handshake names the destination, so a wrong endpoint is harmless. Each node then writes its own
endpoints to the layout, where clients find them.

**One filter checks the ids of a message** before any handler sees it. Catching exceptions instead would continue with half-changed
state. `UnknownPeerTest` finds the ids in messages by reflection, so it covers new messages too. A message that proves a broken
invariant, such as two leaders in one term, still stops the node.

**At the connection limit, an anonymous or idle connection gives way.** Refusing new ones would let idle sockets lock out every client.
Request heads were a second hole: 64 KiB of short headers become thousands of objects before any token is checked.

## Surprises

Netty 4.2.21 removes a half-closed socket from the epoll set, and fails when it next waits for it. The small response of the first test
passed, and one of 16 MiB was cut short. `HalfCloseIoHandler` works around that, and can go once `HttpConnectionTest` passes without it.

## Two processes that start together

Each of them can win at another peer. Nodes A and C then both had a majority, one with each process of B. While A and C cannot reach each
other, each sees exactly what it would after a restart of B with the other one down, and a restart must need only a majority. So no
rule among peers alone can help: the copy has to know that it may be one.

**A process with another `peer_endpoint` than its disk's last one is [unconfirmed](log-tail.md#frames-beyond-the-mark).** It counts only after A and C
have worked together. An inode number would miss a cloned volume, and a host name changes with each container.

**Batches carry the generations that the sender knows of every node,** whenever the two digests differ. So when A and C do work together,
both accept only the newer process. Each process that learns of a generation outside its own ancestry recovers, with a still newer one.
They take turns at most every 5 s and log an error, until an operator stops one. Two generations are kept per node: with one, a third peer
could replace the older one before the newer process had learned of it.

The limit is a copy that also keeps the endpoint, where A and C resolve that to different machines and cannot reach each other.
