# A late message removed a set element or an increment with a later event time

- **Found by:** two independent testers, of reports and of queries.
- **Symptom:** A `remove` of March 3 removed an element of March 7. A late `add` or `increment` also lowered the stored time, after which an `unset` of March 3 succeeded.
- **Cause:** Only assignments and `unset` were checked. An add replaces the element's entry, and an increment its run's total, each with its own stamp.
- **Fix:** `EventTimes.listAffectedEntries` covers every kind of edit. An add keeps the element's entry with the latest event time. An increment leaves the total with the latest event time alone, and continues a second run.
- **Failed attempt:** Keeping every later entry of an element let messages in descending order add one entry each.
- **Cost:** At most one more entry for an element, and one more run for each site of a counter.
- **Test:** `EventTimeTest`.
