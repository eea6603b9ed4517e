# Creating a site without trusting an empty disk

## Problem

An empty disk means either "new cluster" or "lost data", and the two need opposite behavior: a founder
votes at once, while a node that lost data must not. Absence means deletion, so a wrong guess deletes
records in every site. A site must also be creatable while no other site is reachable.

## Options

These were judged by counterexample; only the last was built.

| Option | Counterexample |
| --- | --- |
| Found when a majority is empty | Two wiped nodes found a second site beside the survivor. |
| One round: all report empty, then one node sends the layout | That node is wiped with its layout in flight and founds again. Some nodes get the first layout and some the second. |
| Founder status by an in-memory nonce | Two nodes restart before the layout arrives. Both count as having lost data, and their groups never elect a leader. |
| Acknowledge a proposal whenever empty | The nodes can be empty at different times, each rejoining the old incarnation in between. |
| **Propose against nonces, accept durably, then fetch the layout with a new nonce** | None found. |

In the chosen protocol, unanimous acceptance proves that all disks were empty at one instant. The nonce
changes with acceptance, so a reply from a proposer that has since been wiped is void.

## What the tests found

- `BootstrapTest` runs 300 seeds of crashes and wipes with 10% loss, duplication and delay. One seed
  stalled: empty shards polled only shard 0 of each node, and after the proposer's wipe the only holder
  of the layout was a shard 1. They now poll every configured shard in turn.
- Writing the test that replaces every node exposed a second gap: an empty node knows only the configured
  endpoints, and these may all be gone. The coordinator now sends its layout to silent shards. An empty
  shard does not adopt that message, which has no nonce, but asks its sender.

## A wiped site must not claim absence

Founding proves that the site's disks are empty, not that the cluster is new. A wiped site answered `not_found` and `unknown_table`
until its first sync, and only a status field warned of it.

| Option | Verdict |
| --- | --- |
| A marker file that `curie init` writes and the first founding consumes | It fails open: deployment tools that copy the directory again, and containers with a fresh volume, recreate or never have it. |
| Refuse once another site reports a former incarnation | A site that is wiped while cut off hears nothing, and that is the usual disaster. |
| Open when a majority of sites is new | Two of three sites wiped behind one cut would both open empty. |
| **Stay closed until there is evidence: a sync, all sites new, a restore, or an operator's command** | The price is that a new cluster needs all its sites once, or one command. |

The flag is in the layout, not in the epoch, because each shard persists the layout: a restarted node still serves reads while the
control group has no majority. A sync counts only from a site that is open itself; otherwise two wiped sites would open each other.

## Indexes come before the opening

A shard learns of an index from its next read of the catalog, so a site that opened with its first sync answered `index_building`. Each shard
now reports the last epoch that it knew before a read of the catalog whose indexes are all built. A plain flag would not do, since it
is also true of the empty catalog before the sync. The site opens when all shards that are neither down nor full have reached the sync's epoch.
A restore stays listed until then, because a later coordinator has no other evidence of it. A new cluster has no index, and does not wait.
The simulator had allowed `index_building` and `unknown_index` in any site that was ever wiped, and no longer does.
