# Exchanging epochs and coordinating catch-ups

## Problem

Coordinators must exchange epoch vectors and agree on pins through loss, one-way cuts and failovers on
either side, without a write to the control log for each message.

## Decisions

**One level-triggered message.** Request, grant, acknowledgment and release messages would each need a
retry and a rule for failover. One update that states everything needs neither: a new coordinator derives
it from the last epoch. The supplier keeps no cursor and repeats what follows the last request. At 80 ms
and 50 epochs a second, that is about five summaries per update. Segments of more than 32 are repeated
only every 240 ms.

**Only admitted summaries are durable.** They enter the log with the epoch that admits them. The others
stay in memory, since their supplier keeps them until they are admitted here.

**A pin's id is the request's id plus the pinned epoch.** With the request's id alone, a source that
dropped a pin and saw the request again would give two states one id, and partitions could mix them.

**The source must cover a need.** The plain rule, "the site with the most unseen epochs", can loop: if
four sites all lack a short burst from the fifth, each may find another of the four further ahead, because
of the epochs in flight. A source must now have all that the needed site had when the need arose. This
came from reasoning, not from a failing run.

## What the tests found

- After a split of 2,500 idle seconds the records converged, but the reported lag was still 1,481 s. An
  epoch admits at most 1,024 remote epochs, and empty ones were not work, so they were admitted once a
  second. Counting "the last admission was full" as work left 457 s, because the next segment was still
  in flight. Counting 256 admissible epochs as work removed the lag.
- One of 60 five-way splits seemed to lose a fifth of its increments. The test was wrong: every site wrote
  the same increments, so sites that each lacked a different origin had equal records and passed for
  converged. Each write now also adds a unique set element; 150 seeds pass.

## Scale

Messages received per second by the nodes of an idle site, all protocols together, in the simulator with
two sites, 2 shards and 8 partitions per node:

| Nodes | Median node | Busiest node |
| --- | --- | --- |
| 3 | 152 | 196 |
| 10 | 203 | 354 |
| 40 | 183 | 859 |
| 100 | 162 | 1,892 |

The register's load under traffic is not measured. It grows with the site: 160 shards with a round always
in flight at a 2 ms round trip would send each of 5 members 48,000 requests a second, all to shard 0.

## Replacing a catch-up's source

A receiver waited 30 s for a source that was cut off, although another site held the same data. A shorter timeout alone
would discard a long transfer at each flap. So the timeout is 5 s only if another site offers at least half as many unseen
epochs. Requiring all of them would fail whenever the source was cut off just after its pin. That site must also have been
connected for 5 s, because after a flap of all links the source may simply be the last to return. In `CatchUpSourceTest` the
heal now ends within 12 s of the cut, and a flap of 3 s resumes the same transfer.

## Rules of the exchange

Any node forwards an
update to its coordinator. An update states all that its sender needs and offers, so the next one
repairs a loss. It carries the site's vector, epoch summaries (vector, wall time, term id), the state of
catch-ups, and the site's node list if that has changed.

The receiver requests each origin's summaries from the origin itself while that link works in both
directions, and otherwise from the site that has admitted the most of them. A site keeps the summaries
that it has admitted until every site has admitted them, and at most 100,000 per origin: 3 hours
under load, or 27 hours when idle. A site that needs an older one starts a catch-up.

## Rules of a catch-up

| Step | Rule |
| --- | --- |
| Need | For 600 ms, a connected site has had deltas or summaries that no stream supplies. |
| Source | Of the sites that have everything which that site had, one with at least 95% of the most unseen epochs. Receivers spread over such sites by their own index, and wait up to 2 s for further ones to connect. |
| Pin | The source pins the end of its current epoch. A request for the next [round](../docs/replication.md#catch-up) replaces that pin. |
| Transfer | The receiver's epochs list the catch-up. Streams are admitted as usual. |
| Admission | Once all partitions and all [neighbors](../docs/replication.md#sites-that-stayed-connected) have staged the last round, in an epoch that admits nothing else. |
| End | Once all partitions have applied it. |

A transfer survives link flaps and coordinator failovers on both sides. It needs a new
pin if the source has lost or dropped the pin, or the source is unreachable
for 30 s. That timeout is 5 s if another site has been connected for as long, and has at least half as many
unseen epochs as the transfer. A source drops a pin when the receiver no longer names it, or after 3 minutes without a link.
