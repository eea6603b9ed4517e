# A table's copy keeps event times, erasures and history

## Problem

`restore-table` is the only way to another partition count. On ebdf0299 it imported each record's displayed values. In the copy, an older message replaced a newer result, an erased key accepted a write, and the history was gone.

The stored entries cannot be copied as they are: their dots are sequences of another partition, or of another cluster.

## Records

The command turns a record into one step for each write that still has an entry, with that write's timestamp. The leader gives the steps new dots in the order of their stamps, so ties break as before. Fields without a conflict or an event time share one step.
This replaces both the import of small records and the replay of large ones. An interrupted copy continues after the last part whose content the target has.

A counter's runs and floors name sequences, so it becomes its assignments plus one idempotent increment, or two if a retraction divides it. A retraction that arrives after the copy can no longer divide the earlier increments, and counts them whole.

`CopyStepsTest` copies random conflicts of messages, and then sends the same ten messages to the source and the copy. Its first version found that the discard of one blank kept an earlier one. After the fix, 20,000 seeds showed no difference. The command also compares each copy's content with its source, and fails if they differ.

## History

A copied row wraps the original entry with its site's name. It sorts after the table's own rows, and a revert ignores it and says so.

| Choice | Rejected | Why |
| --- | --- | --- |
| Each row's key has its new dot, and a read skips equal entries | The original id as the key | Two sites that copy at once would store different rows under one key. A repeated command stores the entries again. |
| One more row lists the record's values with their old dots | Hiding copied entries from restricted tokens | Such a token sees an entry only if dots prove that the record was in its region. That row continues the proof across the copy. |
| No revert of copied jobs | Renaming the dots in each entry | Floors, subtractions and resolutions name dots too, and so would need the source's runs. |

On a busy machine, with two sites of three nodes, the old command copied 35,000 records of 600 bytes in 15 s. The new one took the same time, with 40,001 history entries.

## Erasures

An erasure belongs to a name and a key, and outlasts a drop. Repeating every erasure in every copy [has destroyed an unrelated record](bugs/erasure-destroys-unrelated-record.md) before.
So a copy repeats them by itself only under the same name, which is the move to another cluster. For another name it says that it has not, and offers `--keep-erasures`.

A weaker mark that a drop removes was rejected: it is a new kind of absent record, which pruning, backups and drops would all have to know.
