# `similar` sorted a record under a name that did not match

- **Found by:** an independent tester of queries.
- **Symptom:** A patient with the names `adams` and `smythe` came first in an ascending search for `smyth`. The `null` group of dates behaved alike.
- **Cause:** A record's first term was chosen by the condition's range, and the value was tested only afterward, on the whole record.
- **Fix:** `TermQuery` applies the test wherever it selects values or terms, so pages, moved keys and counts agree.
- **Test:** `TestedValuesTest`.
