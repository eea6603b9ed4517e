# The listing of a group had records that the group did not count

- **Found by:** an independent tester of queries.
- **Symptom:** A count from January 6 gave one case for the first week, and its listing two. The second had one specimen before that day, and one in the next week.
- **Cause:** A count groups the values that `where` matches, but a group's `filter` tested all values of the field.
- **Fix:** Such a filter tests only the values that `where` matches in its field.
- **Test:** `TestedValuesTest`. `QueryModel` has the same rule.
