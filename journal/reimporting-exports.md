# Importing an edited export

## Problem

A clerk exports a table, corrects one name, and imports the file a day later. In 0.1.0 that needed `--overwrite`, which reverted every edit made
in between and exited with 0. The import read each record and wrote with that *fresh* context, so `require_context` did not stop it. An emptied
cell meant "no value given", so no file could remove a wrong `outcome`.

## Options

| Option | Verdict |
| --- | --- |
| Export the context, and write all cells with it | Not built. No edit is lost, but each untouched stale cell becomes a conflict, and a removed field returns. |
| Export every value twice | Not built. It doubles the file, and a search and replace changes both copies. |
| Export a digest of each value and set element; merge three ways in the command | Released in 0.2.0 (32b119a3), and replaced. |
| **Export the context, and let the partition save the row like a form** | Chosen for 0.3.0. |

The digests made a second merge algorithm, which compared values instead of writes. It [removed a re-added element and counted a counter's edit twice](bugs/import-overrides-repeated-value.md),
[dropped a second export's edit](bugs/equal-counter-edit-counts-as-unchanged.md), and [could not tell a selected member from a hidden one](bugs/selected-member-edit-keeps-old-value.md).
No further digest could fix those, because a read does not show which write made a value. A row with conflicts also took several writes, which needed a
simulation of the record in the command and a write-ahead log in the checkpoint.

The context had been rejected at first for three reasons:

| Objection | Answer |
| --- | --- |
| A form adds a counter's difference, so a repeated import counts twice. | The difference is an idempotent increment under the export's id. The partition sees the counter's entries, and so whether it has that increment. |
| A dry run cannot see inside a context. | `PreviewImports` evaluates the same mutation on a replica, and returns the record before and after. |
| A rotation of the secret invalidates contexts. | The row is rejected with a request for a new export. This is a real loss, as is the limit of 4,096 values in a changed record. |

## Decisions

- **One log entry takes several dots.** Concurrent objects are told apart by their dots, so each value of a conflict still needs its own delta. The deltas share an epoch, so no site shows a part of a row.
  Each delta can decode the whole record, so the sum of the record's sizes is limited to 64 MiB, and such rows are evaluated on the worker.
- **The status comes from the preview.** Returning it from the write would have added it to every stored idempotency outcome, for retries. The preview replaces the former read, so a row takes as many round trips as before.
  The write is evaluated again, so a race can make a count wrong, but never a record.
- **The command names the paths that a row removes.** `--skip` matches names in any spelling and after renames. Logging those rules would have frozen them, because a logged write keeps its meaning.
  The command resolves them against the previewed record, and the partition refuses a row that would remove any value that it does not name.
- **Some digests stay in `_base`.** A context records neither the hidden values of a conflict nor the form of a text, and is valid only in its own table. Testing it in another table would let a token
  test guesses about a table that it may not read. So the digests of conflicts and, in CSV, of cells and their traits remain, for the [spreadsheet checks](bugs/spreadsheet-overwrites-values.md).
  They have 48 bits, and are keyed by cluster and key.
- **A second copy of a row with another counter edit is rejected.** It may correct the first, or be another clerk's addition to it.
- **`restore-table` still replays large records in several updates.** Five sites can merge a record of 20 MiB, and a request has at most 16.

## Wrong guesses

- The first digests were keyed by table only. In a test export, two rows visibly shared the digest of their postcode, which would group the rows by a removed column.
- Writing edits without `--overwrite` looked strictly safer. But a spreadsheet "edits" `02134` to `2134` and `2026-03-04` to `3/4/2026` in every row, which 0.1.0
  had rejected by default. Such a cell is now compared with the stored text and rejected.
- Clearing on empty cells does not make an undo work. A field that no record had in the backup has no column. `--replace` therefore removes every other field, and
  an export limited by `--fields` records that limit.
- A plain form update does not suffice for a row. It ignores `null`, `""`, `[]` and `{}` in a new field, cannot resolve a conflict to its displayed value, and adds a copy of each edit when it is repeated.
  So the evaluator discards its deltas if they change no value.
- `ImportEvaluatorTest` imports the records of random histories into each other. It found that a row whose leaves all equal the record can still be an edit, because it resolves a conflict of their object (seed 12);
  that `--replace` kept the old spelling of a set's number (seed 60); and that removing an object's only members, if they were in conflict, left `{}` (seed 119).

## Ambiguous input

| Input | 0.1.0 | Now | Rejected |
| --- | --- | --- | --- |
| An empty cell over a value, with `--overwrite` | Kept | Needs `--empty` | Clearing by default would destroy data for users of sparse update files. |
| `03.04.2026` | 3 April | Needs a pattern | Inferring the order from other rows takes two passes, and fails on a pipe or on the first 12 days of a month. |
| `3/4/58` | 2058 | Needs `--first-year` | A window that ends today is wrong for a due date and for a centenarian. |
| `No. of contacts` | Nested | `no_of_contacts` | A literal dot would need an escape in every query. |
| No key column | Refused | A prefix and the row's number | A hash of the row merges equal rows of a de-identified list, and a random key duplicates rows on a resume. |

With generated keys and no typed column, a second header row of units became a record. The first row is now rejected if most of its cells look like
units and none starts with a digit. Comparing it with the later rows' types would need no list of units, but would reject a first patient whose age is `unknown`.
It is rejected and not skipped, so a wrong guess loses nothing.

## Cost of the digests

Seconds for the whole command, in three alternating runs, against `dev up --sites 1 --heap-mib 1024` of the same version. Rows have 8 columns.
The 32-core machine had load averages of 65, 56 and 32, so only the last run was not oversubscribed. The new server also computes larger contexts;
the two costs were not measured apart.

| Command | 100 rows, 0.1.0 | 0.2.0 | 300,000 rows, 0.1.0 | 0.2.0 |
| --- | --- | --- | --- | --- |
| Import of CSV | 2.7, 2.5, 2.1 | 5.4, 4.3, 1.4 | 15.5, 11.0, 9.0 | 20.1, 10.1, 10.0 |
| Export to JSON Lines | 2.2, 2.8, 1.6 | 3.1, 2.6, 1.1 | 6.3, 4.3, 3.0 | 10.5, 5.1, 3.4 |
| Export to CSV | 2.1, 2.8, 1.5 | 3.7, 2.0, 1.4 | 6.8, 5.9, 3.8 | 11.4, 8.3, 4.1 |
| Import of that export | 2.9, 2.8, 1.8 | 3.4, 2.5, 1.3 | 10.7, 9.3, 7.6 | 13.6, 8.0, 3.7 |

`_base` grew the CSV file from 65 to 92 MB. An exported row was read first, instead of after a failed create.

## Cost of the context

Seconds for 100,000 CSV rows of 8 columns, with a set and a counter, in three alternating runs. The command and three nodes shared 4 cores of a machine with a load average near 80,
so small differences are noise.

| Command | 0.2.0 | With contexts |
| --- | --- | --- |
| Import into an empty table | 17.5, 10.0, 9.6 | 18.9, 8.7, 8.6 |
| The same file again | 22.0, 16.7, 12.8 | 15.7, 10.8, 8.9 |
| `--overwrite` that changes each row | 16.5, 18.3, 14.4 | 17.9, 24.0, 17.0 |
| Export | 9.3, 7.1, 7.2 | 8.8, 7.5, 5.7 |
| Import of that export with an edit in each row | 17.6, 12.8, 12.8 | 25.1, 19.8, 15.9 |

The export grows from 40 to 54 MB. A changed row is slower, probably because its preview and all three replicas now compare the whole row, which the command did once.
After these runs, the replicas stopped rendering the result of an overwrite; that was not timed. Logging only the fields that the preview found changed was not tried.
