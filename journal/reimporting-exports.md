# Importing an edited export

## Problem

A clerk exports a table, corrects one name, and imports the file a day later. In 0.1.0 that needed `--overwrite`, which reverted every edit made
in between and exited with 0. The import read each record and wrote with that *fresh* context, so `require_context` did not stop it. An emptied
cell meant "no value given", so no file could remove a wrong `outcome`.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Export the context, and write all cells with it | No edit is lost, but each untouched stale cell becomes a conflict, and a removed field returns. |
| Export the context, and save the row as a form | Writes only the edits. But a form adds a counter's difference, so a resumed or repeated import counts twice. A dry run cannot see inside a context, and a context is invalid once the cluster's secret changes. |
| Export every value twice | Doubles the file, and a search and replace changes both copies. |
| **Export a digest of each value and set element; merge three ways in the command** | Chosen. The plan depends only on the row and the current record, so a repeat plans nothing. It is written with the fresh context, which protects edits that race with it. |

A digest has 48 bits, which is 8 characters. An edit is missed if its digest equals one of the row's n others: n / 2^48. A checksum detects a cell that a
spreadsheet truncated. Digests are keyed by cluster, table and key. So a row copied to another key, table or cluster is an ordinary new row, and a file
from which a sensitive column was removed does not let its reader test guesses.

The merge compares values, not writes: a field that was changed and changed back counts as unchanged. A counter that changed on both sides rejects its row,
because "base + both differences" cannot be told from "already imported".

## Wrong guesses

- The first digests were keyed by table only. In a test export, two rows visibly shared the digest of their postcode, which would group the rows by a removed column.
- Writing edits without `--overwrite` looked strictly safer. But a spreadsheet "edits" `02134` to `2134` and `2026-03-04` to `3/4/2026` in every row, which 0.1.0
  had rejected by default. Such a cell is now compared with the stored text and rejected.
- Clearing on empty cells does not make an undo work. A field that no record had in the backup has no column. `--replace` therefore removes every other field, and
  an export limited by `--fields` records that limit in its digests.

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

## Cost

Seconds for the whole command, in three alternating runs, against `dev up --sites 1 --heap-mib 1024` of the same version. Rows have 8 columns.
The 32-core machine had load averages of 65, 56 and 32, so only the last run was not oversubscribed. The new server also computes larger contexts;
the two costs were not measured apart.

| Command | 100 rows, 0.1.0 | Now | 300,000 rows, 0.1.0 | Now |
| --- | --- | --- | --- | --- |
| Import of CSV | 2.7, 2.5, 2.1 | 5.4, 4.3, 1.4 | 15.5, 11.0, 9.0 | 20.1, 10.1, 10.0 |
| Export to JSON Lines | 2.2, 2.8, 1.6 | 3.1, 2.6, 1.1 | 6.3, 4.3, 3.0 | 10.5, 5.1, 3.4 |
| Export to CSV | 2.1, 2.8, 1.5 | 3.7, 2.0, 1.4 | 6.8, 5.9, 3.8 | 11.4, 8.3, 4.1 |
| Import of that export | 2.9, 2.8, 1.8 | 3.4, 2.5, 1.3 | 10.7, 9.3, 7.6 | 13.6, 8.0, 3.7 |

`_base` grows the CSV file from 65 to 92 MB. An exported row is now read first, instead of after a failed create.
