# A form confused set elements with the same nearest double

- **Found by** an independent tester of the data types.
- **Symptom:** a form that removed one of two consecutive 20-digit numbers, both parsed as doubles, removed nothing. An untouched form of 2^53 and 2^53 + 1 removed the latter.
- **Cause:** `RoundedInputs` ignored how often a double occurs in the input.
- **Fix:** a double that occurs once for each of its elements leaves them unchanged. With fewer occurrences the form is refused, unless the only one is an element by itself.
- **Cost:** such a removal needs all digits of the remaining elements.
- **Test:** `FormBlankTest.untouchedElementsWithOneNearestDoubleWriteNothing` and `removalOfOneOfTwoElementsWithOneNearestDoubleNeedsAllDigits`.
