# An interrupted `restore-table` could not complete a conflict

- **Found by** an independent tester of the operator's tools.
- **Symptom:** every repeat rejected the same records, whose copies lacked a hidden value.
- **Cause:** a conflict's nested counters and sets are written first. If the displayed object had nothing else, they looked like a user's resolution.
- **Fix:** a restore completes a conflict of which the copy has only such nested values.
- **Cost:** a repeat also brings such a conflict back if a user has resolved it that way in the copy.
- **Since 0.3.0:** A record is [one atomic write](../reimporting-exports.md). An incomplete copy of a large one is deleted and written again.
