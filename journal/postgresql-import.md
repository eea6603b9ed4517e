# Importing from PostgreSQL, and paths that are URLs

Both bugs showed when ebdf0299 was tried as a new user would.

## PostgreSQL's output

A table was piped from `COPY ... csv header` into `curie import` with `-t symptoms=set`. The array `{fever}` became one element with its braces. `{fever,cough}` was rejected with the advice `set(,)`,
which then stored `{fever` and `cough}` without a rejection. A quoted empty string became absent. The CSV reader also strips padding, and takes some rows for totals.

| Option | Verdict |
| --- | --- |
| Parse braces as an array in any CSV file | It repairs only arrays, and the user would believe that the rest is exact. |
| Detect PostgreSQL's output by its quoted empty cells | R and other writers produce the same cells with another meaning, so ordinary files would change. |
| A format that the user names, without any heuristic | Chosen. Plain CSV rejects the two cells that can only be misread, an array as a set and `\N`, and names the format. |

Commons CSV splits both formats. Its own `POSTGRESQL_TEXT` is not used: it resolves escapes before it compares a cell with `\N`, and knows no `\v`. So the text format is split at tabs without quoting, and
`PostgresqlRows` resolves the seven escapes that `COPY TO` writes. The JDBC driver has an array parser, but the command would have gained a driver for 60 lines.

`PostgresqlImportTest` starts a real server, and fills 400 rows with seeded strings of quotes, backslashes, line ends, braces, formulas and markers, also inside arrays. It compares the imported records with the
server's own `to_jsonb` of each row, in both formats, and again after a round trip through the file of rejected rows. The CSV reader's records and errors for 64 variants of an ordinary file, as spreadsheets save it, are the same before and after.

Importing 200,000 rows of seven columns into one node, with the command on two cores of a busy machine, took 10.3 and 11.5 s as plain CSV, 10.0 and 9.3 s as `postgresql-csv`, and 10.0 and 9.6 s as `postgresql-text`.

## URLs

`curie backup create s3://bucket/path` exited with 0, and wrote patient data to the local directory `s3:/`. One converter now parses every path argument of every command, and the node's `data_directory`.
It must see the text, because `Path.of` has already collapsed the two slashes. Refusing every colon in the first segment was rejected, since `2026-03-04T10:00` is an ordinary name for a directory.
The message omits the argument, which can hold a password.
