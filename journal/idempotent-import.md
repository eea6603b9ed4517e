# Copying records: types, conflicts and resuming

## Problem

An interrupted import must resume without counting twice, possibly days later, and an export must restore sets, counters and
conflicts. The API could do neither: a read showed a set as an array and a counter as a number, a counter could only be
incremented, and one write creates one value per field.

## Resuming

The alternatives here and below were rejected by reasoning, not built.

| Option | Verdict |
| --- | --- |
| Idempotency keys derived from the file offset | Wrong once the keys expire, after about 10 minutes. |
| A marker field in each record | Stays in 400 million records, and in every read. |
| Read, then write the difference | A read per row, even for the usual case of an empty table. |
| **Create with `require: absent`; read and compare only the rows that fail** | Chosen. The record is its own marker, and a new row costs one write. |

With that, the checkpoint only saves time and can lag. `--overwrite` needs an idempotent write of a counter, so a new edit, `Put`,
removes the observed increments and starts a new run in one delta. Concurrent increments survive it.

This does not make imports in two sites idempotent: each creates its own run, and runs add up. The checkpoint records its site
for that reason.

## Reading types

A flag on each read request would have passed through the router, the replica protocol and the renderer. Instead the body encodes
a set and a counter with tags of their own, which the ordinary decoder treats as an array and a number. Bodies have the same size,
and any read, page or backup can be copied.

## Writing conflicts

One atomic write of several values would give them one dot. The renderer tells concurrent objects apart by their dots, and entries
are unique by key and dot, so the record format would have changed for a rare operation. Instead a `Put` can be *concurrent*: it
observes nothing. A conflict takes one write per value, the displayed one last. Three details were needed:

- A leader with a slower clock could reverse the order, so a concurrent `Put` takes a timestamp above the record's others.
- Sets and counters inside conflicting objects are written on their own. Inside a hidden object, a counter's run would become
  visible, and count twice, at that site's next increment.
- As separate requests, a crash could leave a conflict partly written. Since 0.3.0 the writes of a row are [one log entry](reimporting-exports.md#decisions).

A property test copies the records of random five-site histories, twice each. It disproved one guess at seed 8: the later writes
first had `require: exists`, but a record that survived a delete and has only conflicts is absent after its first step.

## Spreadsheet files

Of 74 generated variants of a CSV file, one was misread silently: a last row of totals became a case with the key `Total`. It
is now rejected. `DecimalFormat` was not used for numbers, because it accepts a grouping separator anywhere, so `1,5` would be 15.

A strict decoder fails while it fills its read-ahead buffer, many lines before the parser gets there. The decoder therefore replaces bad
bytes with an unpaired surrogate, which valid input cannot produce, and the row that contains it names the line.
