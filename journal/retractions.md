# One rule for a timed `null`

## The problem

At ebdf0299, seven known issues displayed a value that a timed `null` had retracted, or hid a write that had followed it. Several were regressions of each other's
[fixes](bugs/next-message-forgets-retraction.md). The display hid values by their times, but a write could follow a `null` and still have an earlier time. Entries do not record what they have
observed, so such a write switched the `null` off for all values. And an assignment simply removed it.

## The rule

A field displays the remaining writes that are no earlier than its latest `null`, or that `null` if there are none. If it hides a write, it is in conflict.
`RetractionModel` states this over unbounded sets of writes, without any code of the records.

The display already worked like that. What was missing are two properties of writes, which `RetractionKeeper` now establishes on the finished list of a write's added and removed entries. So no kind of edit has a case of its own.

1. A write that gives a field a map, set or counter does not remove the field's `null`. It discards it, as a dotted name already did.
2. No write is earlier than a `null` that it has observed. It is evaluated again with that time, as in a Lamport clock.

The first version applied the second property only to the `null`s that outlast the write. A backdated `null` removes its predecessor, so it lowered the retraction: after `null`s of June 20 and June 5, an add of June 10 was displayed.
The model had the same mistake, as it removed the old `null` before it computed the time, so the property test passed. A test of two running sites found it. A timed blank now gets the time of a later one that it replaces.
Any other register, or one in place of a parent object, ends the retraction and keeps its own time. Raising that time too would refuse ordinary backdated corrections of several fields.

## The options for a backdated write

| Option | Verdict |
| --- | --- |
| Switch the `null` off, as in format version 5 | It displays the retracted values again. |
| List the dots that the `null` must not hide | The list grows with each write, and every function that hides by time would need it. Not built. |
| Refuse the write | It is exact, but a user who enters a result with its sample's date is ordinary use. |
| Give the write the time of the `null` | Chosen. A delta has one time, so a write with an event time is refused if it also changes another field. That field would then refuse newer messages. |

## Bounded times

- A discarded `null` used to return to the conflict only if it certainly hid a member, element or increment. It now also returns for a run that cannot be divided at its time, and for an earlier register.
  The second case was not among the known issues: the register was displayed without a conflict once the later member had been unset.
- Increments with and without event times no longer share a run, so a site has up to three. A run's stored times then tell whether an older message is late, whatever a revert has cancelled.
- A revert of a set with over 16 wall times gave the elements the latest one, and a later `null` displayed them all. They now get the earliest of 16 groups, so the error moves elements into the conflict.
  The first version made a repeated revert restore the elements again, because their times were too early.

## Compatibility

The display is a function of stored entries, and sites of 0.3.1 must compute the same records and indexes. So nothing changed for existing entries. The writes have new rules, `VERSION_6`, and their discards
have a mark. Gateways choose them once every site has format version 6.

## What it did not achieve

The aim was fewer lines. `curie-crdt` grew by about 270, because the logs of format version 5 must replay, and a cluster in its upgrade still writes them. `TimedBlanks.finalizeDiscards` now serves only those.
A counter that has had no event time still stores only the time of each site's last increment, since times would cost every counter up to 300 bytes.

## Tests

`RetractionPropertyTest` compares three sites with the model after each of 14 steps, for maps, sets, counters and nested counters. The steps are edits, assignments, `null`s, unsets and joins, with shuffled times, and with and without
event times and contexts. It also checks projections, index terms, and that a site with the rules of version 5 converges with the others. The model has no forms, discards or reverts; scenarios cover those.
An independent tester's random histories, which had forms, imports and discards, found no retracted value and no hidden write. They showed an older refusal: an edit without an event time got `type_mismatch`
if the displayed `null` hid a value. The new rules accept it like a message.
A wrong first step was to count the new discards as a user's choice among values, which kept reverts from restoring a counter.
