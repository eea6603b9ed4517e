# A counter of 1,000 digits let a count halt a site

- **Found by** an independent tester of the clients.
- **Symptom:** Two sites imported such a counter. A count grouped by their sum halted each node that served it.
- **Cause:** A counter's initial value had no bound, and nothing caught the error for a number of 1,001 digits.
- **Fix:** An initial value has at most 40 characters. The error fails only the count.
- **Cost:** None.
- **Test:** `RequestLimitsTest.counterThatCouldOutgrowTheLongestNumberIsRefused` and `groupOfStoredOversizedCounterFailsOnlyItsCount`.
