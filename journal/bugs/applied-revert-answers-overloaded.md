# A revert that had changed records was answered with `overloaded`

- **Found by** an independent tester of the core.
- **Symptom:** while slow readers filled a node's memory for responses, a revert changed 1,000 records and got 429, which promises that nothing was written.
- **Cause:** a list of response types named those that must not be shed, and lacked the revert's page.
- **Fix:** the request decides, and only the listed reads and dry runs can be shed.
- **Test:** `BinaryProtocolTest.keepsTheResponsesOfAppliedRevertsForAClientThatDoesNotRead`.
