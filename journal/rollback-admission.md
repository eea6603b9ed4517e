# Admitting one branch of a rolled-back site

## Problem

An admission combines a summary, which the coordinator gets from any site, with each partition's deltas and seal, which its leader gets from any other.
Only the epoch's number tied them together, and a rolled-back site reuses numbers. [Log matching](ending-incarnations.md#detection) found the other branch,
but nothing waited for it. A site that had staged the lost branch admitted it on a third site's summaries of the new one:
`relayDoesNotExtendAStagedBranchWithAnother` failed with 9 of 400 seeds.

## Options

Only the last was built.

| Option | Counterexample |
| --- | --- |
| Take summaries only from a site that all partitions have matched once | The two sites matched before the rollback, and neither restarted |
| Match again after every cut | The link may stay up while one partition's stream lags |
| Name the coordinator's term in each seal | A delta seals the earlier epochs and has no term. Both branches have the same term in the fork's epoch. |
| Relay only admitted epochs | One partition holds the origin's lost seal, and another the relay's new one |
| **One site must confirm the summaries and all partitions** | None found |

## Decision

Each leader reports, per peer, the epochs up to which both have the same deltas. A seal from the origin itself proves that at once, so direct streams gain no delay.
Otherwise the statuses prove it: the side with more deltas compares, and its next status tells the other. The coordinator takes the minimum over the partitions for
each peer, and then the maximum over the peers. A peer counts only if:

- it has made or admitted the epoch, and its term ids equal those of the held summaries. Other summaries are dropped and fetched again;
- its own partitions have matched this site since its coordinator started. Before that, the reports may describe its lost branch.

A relayed epoch may wait for up to two statuses more, which are 250 ms apart. A dead origin's staged epochs that no site has admitted can no longer be
confirmed by a new partition leader. A new coordinator could not admit them before either, for lack of their summaries.

Random runs now have rollbacks of under 300 ms with any number of sites. The simulated operator reads the links afterwards, and rejoins each site that has diverged.
That operator at first always kept site 0, and 1 of 1,100 seeds lost a write: two salvages held different branches, which a rejoin
gave the same new dots. It now refuses the second. The manual says to keep the sites with the lost branch, but only a log line named one of them. The rolled-back site's status now lists them all as `diverged`,
and the operator follows it. With that, 300 of 300 seeds passed.

## Catch-ups

A catch-up's epoch needs no confirmation, because one source supplies all its partitions. But that epoch also applied every staged delta that its vector covered,
whichever branch it came from. Random runs never showed that. Three scripted scenarios gave records that neither branch had:

| Scenario | Counter | Fix |
| --- | --- | --- |
| The receiver had staged the lost branch, and one partition's statuses were lost during the transfer | 401, instead of 1 or 301 | A leader requests rows only after it and the source have accepted each other's status |
| The source held the lost branch, and the rolled-back site streamed its new one beyond the pin. It needs only a cut between those two. | 1,071,001, instead of 1,001 or 1,100,001 | A pin has every delta of its epochs, so the admission drops an actor's staged deltas if the first is in one of them |
| The site was rolled back during the transfer, and both its branches arrived beyond the pin, one after the other | 201,005, instead of 1,005 or 201,000, in 9 of 16 seeds. A status races with the admission, and won in all 24 seeds of a later build, so the test demands the detection before the catch-up ends. | A batch beyond a gap names its branch, and the receiver logs that and lists it in its statuses as a second tip |

The second tip does not cover the second scenario, where the source has too few deltas to compare it. The dropped deltas are still in their origin, and its rejoin
merges them. In 300 random seeds the rule dropped nothing.

## Tokens

A site accepts a token whose revocation it lost until it learns of the rollback.

| Option | Why not |
| --- | --- |
| After a restart of all nodes, accept no token until another site has answered | A power failure during a split would lock all clients out |
| The same, with a timeout | Requests wait for another site, and a timer decides safety |
| Take a client's context or version of the lost branch as proof | It would suspend all tokens of a cut-off site, and the revoked token's holder sends none |

The rest is unavoidable: until a message arrives from a site that holds something lost, the restored site has the same disks and inputs as one that lost power at the
time of the image, and that one must serve. Two avoidable delays were removed. A partition's proof no longer waits for the next update between the coordinators, and the layout that suspends
the tokens goes to all shards at its commit, and not after a tick and each shard's next report. An independent check agreed with that argument.

## A site that did not restart

`feedCursorFromTheLostBranchOfARollbackExpires` had failed once. It failed with 16 of 400 seeds, never on a cursor: the restored nodes did not become ready. The scenario restarted
them in the instant of their stop, so they received the old processes' last messages, whose log marks prove a disk's rollback. A connection
cannot outlive its process, so the simulator now lets those messages, at most 0.2 ms of them in the scenarios, arrive at the stopped nodes. None of the 400 seeds fails.

## Disk reads in scripted scenarios

Scenarios now load records from the disk in the background. Two keep cached records, as before:

- `HealQueryTest` slows the disk to prolong the write-back, which would otherwise end during the test's own reads.
- `OverloadTest` limits the delay during a backlog's replay to 0.25 s. With disk reads, 8 seeds gave 0.29 to 0.52 s before this change, and 0.29 to 0.41 s after it.

`CatchUpRoundsTest` requires one heal to last over 35 s, to prove that its rounds were unequal. That heal now took 35 s, so it transfers 700 records instead of 600.
