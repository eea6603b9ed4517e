# A retracted result stayed displayed and indexed

- **Found by:** an independent tester of queries.
- **Symptom:** A report is an object, and a later message sets it to `null`, as the manual advises. In one site, that got `type_mismatch`. In two sites, both writes succeeded,
  and every site displayed and indexed the report. Sets and counters behaved alike.
- **Cause:** Concurrent values were ordered by type before time, and no write could replace a map, set or counter by `null`.
- **Fix:** A write with an event time marks its stamp with `ORDERS_TYPES_BIT`. A conflict that has such an entry displays the type with the latest entry. `Field.listKinds` has that rule,
  and reads, projections, index terms and restrictions follow it. A timed `null` replaces any type. A timed dotted name, `add` or `increment` replaces a displayed `null`, together with the values that it hides.
  An import has no event times, so it writes a row's first value again if the order of types would hide it.
- **Rejected:** Changing the display of all stored entries. Logged writes, regional restrictions and contexts depend on what was displayed, so each of them would have needed both rules, and every index a rebuild.
  With the bit, the data of 0.3.0 reads and replays as before.
- **Cost:** `Mutation.Rules.VERSION_5`, and one bit of the timestamp. An indexed or written dotted name takes up to two more lookups for each ancestor, which was not measured. A retraction that 0.3.0 has stored in a conflict
  stays second until it is sent again.
- **Test:** `EventTimeTest`, whose property covers any order, repetition and site of timed messages.
