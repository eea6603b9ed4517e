# A drop removes its table's history

## Problem

On ebdf0299, a drop only hid a table. Its history stayed until it expired, which can be a hundred years, and a new backup still held a patient's name four times. The table's keys could no longer be listed, so nobody could erase them either.

A drop is not final: a write that it has not seen brings the table back. So it may remove only the history of the writes that it has seen, and all sites must remove the same entries.

## Design

The creation of a dropped table already stored what each partition had applied, and hid the entries up to those dots. The drop now stores the same, before it finds the table empty.

The leader of the system partition lists the tables that have history rows, whenever the catalog changes and every 10 s. It asks the partitions' leaders to remove the rows up to those dots. `curie table drop` and `curie backup create` ask too, and wait for the end.

| Choice | Rejected | Why |
| --- | --- | --- |
| The leader finds the rows, and logs their keys | Each replica scans the rows when it applies the command | Replicas merge erasures at different times, so they would remove different rows, and their change feeds would differ. |
| It scans the table's own rows | The index by expiry, which is the same on all replicas | That covers all tables, so the drop of a small table would read the whole partition's history. |
| A stored mark of what is removed | A mark in the leader's memory | Each new leader would scan the whole history of a table that was created again. The mark also keeps a late pull from adding the rows back. |
| A backup waits for the removal | It filters the rows | The digest of an incremental chain would then differ from the site's. |

The first period was a minute. A site that had healed by a catch-up pulled the rows after its first pass, and then kept them for that long.

## Reverts

The hidden entries had one use. A job in a cut-off site can be concurrent with a delete that preceded the drop, and the delete's entry kept the job's revert from restoring the record.
Keeping the entries without their values would have preserved that, but also every key and author. Instead, the removed dots now count as lost history: the revert restores no value for a write that had not seen them, and says so.
The repetition of such a revert reports `not_found` too, where it used to report no change.

`DroppedHistoryTest` covers restarts, a cut-off site, that revert, and a cluster with a node of version 5.
