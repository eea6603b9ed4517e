# A restricted edit records its access

## Problem

On ebdf0299, one site deleted a case while a regional clinic in another site saved a positive result. The edit survived, as it must, but the delete had removed `region`.
The clinic's get, history and conflict list were all empty, and only an unrestricted token could find the result.

## Options

| Option | Result |
| --- | --- |
| Each restricted write assigns the region again | A concurrent move to another region becomes a conflict, so the former region keeps its access, and a removed value returns. |
| The delete's tombstone keeps the region | Costs edits nothing. But after a move and a delete in one site, it gives the record to the wrong region, and not to the one that edited it. |
| A new kind of existence entry | It counts as content, so a record would outlast a delete although the edit had been undone. |
| A hidden counter floor, like the hashes of imports | 0.3.1 could store it, but no write can remove a floor, and 40 places in the counter code would have had to skip it. |
| A new kind of tombstone, the access entry | Chosen. It changes no read, digest or context, and a write can remove it. |

A write of a token with a `where` adds the entry to its last delta, with the values that matched. The entry replaces that site's previous one with the same values.
It is consulted only if the record has no creation entry and no value in the field.

It counts while the record has a value that the same actor wrote no later. A context covers a prefix of each actor's dots, so a delete that observed the entry has removed all such values. That rule also decides when the entry is pruned.
Any other write that changes the field removes the entry. Otherwise an administrator's removal of the region would have been undone by a later concurrent delete.

Pruning the entry once all sites have seen it looked like a way to save its space. It is wrong, because a delete with an old context is concurrent with the edit at any later time, also within one site.

The entry also names the dot of the region's value. The history uses that as its proof of access, so the region sees its edit and the earlier writes.

The first version leaked through that dot. A later edit of the survivor copied it into its own entry, and the history took it as proof that the value was present at that edit, after the merge.
So the region saw all writes that had been concurrent with its first edit, including those of a region to which the case had moved before the delete. The tests had read the history only before a second edit.
Now an entry names a dot only if the record has that value at the entry's own write. An entry without dots does not replace one with them, so a site has up to two, and the earlier history stays visible.

One effective entry at first gave access to the whole record. That leaked too: the case moved to another region, got a diagnosis there, and a delete with an older context removed only the region. The former region then read the diagnosis.
Now each value must precede, in its own actor's order, an entry with the same terms or more. The region had access to the record with that value when it wrote the entry.
The cost is that a later unrestricted value, or one of a second region, hides the record from all regions, as on ebdf0299. To decide those cases, an unrestricted write would have to record the values of every field that some token limits.

A copy of a confirmed survivor got a creation entry, which disables access entries. It now gets a confirmation and the entries that give access in the source.

## Cost

One thread evaluated and applied 200,000 restricted edits of a 2 KB record, and rendered it with its context as often, three times on a busy machine. These are the last two rounds:

| | Without the entry | With it |
| --- | --- | --- |
| Write, CPU µs | 11.2; 11.8 | 16.9; 17.2 |
| Read, CPU µs | 6.4; 7.0 | 6.1; 6.4 |
| Delta, bytes | 42 | 80 |
| Record, bytes | 1,976 | 2,013, and 37 more for each further site that edits it |

Records that no restricted token writes have no entry.

## What remains

The region's value is not displayed, so the record is in no count of that region until somebody confirms it. An unrestricted edit names no region, and leaves no entry.
A region also loses access if an unrestricted write replaces all values that its site had written up to the entry.
Edits of the survivor have no proof, so the region's history omits them. It omits the earlier writes too once all values that the site had written up to the entry with the dots are replaced.

`SurvivorAccessTest` has the cases, and compares 300 random histories with and without the entries.
