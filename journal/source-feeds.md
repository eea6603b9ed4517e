# Event times and field types

## Problem

During a split, one site applied a laboratory's messages 1 (negative) and 2 (positive), and another then received message 1 again. Wall time chose the displayed value, so all sites
displayed and indexed negative. The API also accepted `31/12/2026` as a date, which no date bucket counts.

Only the chosen options were built; the others were compared by reasoning.

## Event times

| Option | Verdict |
| --- | --- |
| A table setting that orders an object by one of its members | The display would depend on the catalog, so sites with equal records could differ, and a change would rebuild indexes. |
| A second time in each entry | Six more bytes per write in every record, and a new record format |
| The event time in place of the wall time | Fixes the split. Without a split, a redelivery observes the newer value and replaces it. |
| The same, and refusing a write that is older than what it replaces | A clerk's "pending" from 10:00 would refuse the result of a test from 09:00. |
| **The same, with a bit that marks event times** | Chosen. Only a later event refuses. The bit is the top one of the 48-bit time, so no stored layout changes. |

An ordinary write logs the same bytes as before. Comparing two stamps masks one bit.

## Field types

The gateway checks the request, so a table without types pays one test, and nothing is logged. Checking the delta instead would accept a form's unchanged bad value, but would log the types with each write.
The types are a catalog record of their own: in the table's record, a concurrent declaration with `require_context` would win and drop them.
