# Retracted increments and nested sets were displayed again

- **Found by** the developer of retractions, and an independent tester of them.
- **Symptom:** One site got `null` for day 7, and another the increments 3 on day 3 and 9 on day 9. Both then displayed 12. After a later member of a retracted map, its sets and counters were displayed too.
- **Cause:** A run of increments had one total and one time. Sets and counters belonged to every object of a conflict.
- **Fix:** A run of messages stores the sums at a bounded number of times (`IncrementTimes`). A read cancels the earlier part with a derived subtraction (`RetractedCounter`), and the conflict lists the whole number. Earlier members become registers of the hidden objects. A run that cannot be divided is [displayed whole](older-null-hides-later-increments.md).
- **Rejected:** One run for each message grows without bound, and old runs cannot be merged, because a concurrent removal would then miss their increments.
- **Cost:** Up to about 300 bytes for each site's total of such a counter, in the record and in each delta. A discard cannot keep only the later part, a form's changed number is an assignment there, and an edited export is rejected.
- **Tests:** `RetractedCounterTest`, `RetractionTest.concurrentLaterIncrementDisplaysNoRetractedIncrement` and `concurrentLaterMemberDisplaysNoRetractedNestedSet`.
