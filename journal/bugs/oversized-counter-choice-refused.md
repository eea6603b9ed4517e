# An oversized record refused the choice of its own counter

- **Found by:** an independent tester of records, as a lead.
- **Symptom:** In a record that a merge had grown past 4 MiB, a `set` that resolved a conflict with the counter's displayed number got 413.
- **Cause:** Such an assignment is stored beside the increments, so it counted as growth.
- **Fix:** A counter's first assignment of a listed number counts as no growth.
- **Cost:** A record can exceed its limit by one such entry per counter.
- **Test:** `RecordCopyTest.oversizedRecordAcceptsTheChoiceOfItsDisplayedCounter`.
