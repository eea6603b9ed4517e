# When a catalog may authorize, and how tokens merge

## Problem

Tables, indexes and credentials are records of a system table, and each shard keeps a copy. Five faults came from treating that copy, and
the displayed value of a register, as the truth:

1. A restarted node served from the copy in its last checkpoint, and accepted a revoked token for 0.6 s.
2. Two sites created one name during a split, and the register hid one token. Two names with one hash hid each other in a map.
3. A restore into empty sites revived every token that had been revoked since the backup.
4. An unchanged index `PUT` wrote a new dot, which survived a concurrent drop.
5. A `count` token listed all patient ids with one `group_by`.

## Freshness

| Option | Result |
| --- | --- |
| Refuse until the first read after a start | Fixes the restart. A paused or cut-off node has the same window. |
| Read the system table for each request | One more round trip, and every request of a site on one partition |
| A copy expires after 2 s | The loss of partition 0 would stop the whole site |
| It expires, but unbroken contact with the control group extends it | Wrong: [a node that cannot read the table missed revocations](bugs/revoked-token-in-partial-cut.md) |
| **It expires, and a majority of the control members holds each acknowledged change** | Chosen |

The 2 s are on the monotonic clock, and decide only how long a revocation can take, never what data survives. Other sites' changes follow the [catalog epoch](catalog-epoch.md).

## Tokens

All concurrent values of a credential apply. The first sketch of rotation wrote an expiry into the old token's record, which would have
revived a token that another site revoked meanwhile. So a credential is never rewritten, and an expiry is a record of its own.

A revocation deleted only the records that it saw, so a token from a concurrent rotation survived it. A creation now starts a lineage, which rotations
inherit, and a revocation leaves one permanent record per lineage. Revoking the name itself would forbid creating it again. Tying successors to the first token's
record needs nothing permanent, but that record could never be deleted after its expiry, and creating the same token again would revive them.

For restores, leaving the credentials out does not work: absence means deletion, so the other sites would delete their valid tokens. A flag
in the restored site's control state does not reach the empty sites that copy from it. A suspension is therefore a replicated record too,
written before the backup is admitted. A site that [already accepted the token](bugs/restore-suspends-wrong-tokens.md) deletes it. Causal
order then puts that site's revocations before the confirmation.

A site that is rolled back as a whole has the same gap, but merges nothing, so no site can confirm its tokens. Suspension records would
also reach the healthy sites with its salvage, and lock their clients out. So the site's layout says that it is rolled back, which
suspends every token, and `token enable` writes an approval that names the incarnation. Such a site also stops confirming the
suspensions of others. Until it hears from a site with the lost branch, it cannot tell the rollback from a power failure during a split.

## Dropping a table

A drop that removes a key range would also remove another site's concurrent writes, and a generation number in each key would change every
stored row. So a drop deletes nothing. It is refused while the table has records, and its marker hides the table only while a scan finds
none. The scan runs when a request names the table, so a dropped table costs no background work. The price is one ordinary delete per record.

## Count tokens

Suppressing small groups returns wrong totals, and ranges still find each value by bisection. Requiring a list of fields on every token
breaks all existing dashboards. So only what can name individuals is refused, with the option that allows it in the message. A token can
still count a value that it already knows, and can bisect dates.
