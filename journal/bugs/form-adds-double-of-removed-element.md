# A form added the rounded number of a removed element

- **Found by** an independent tester of the data types.
- **Symptom:** An untouched form that had parsed a long set element as a double added that double, if another write had removed the element since the read.
- **Cause:** The input was compared only with the elements that remained.
- **Fix:** A context also has a fingerprint of each element's nearest double, if that differs.
- **Cost:** 8 bytes of context for each such element.
- **Test:** `FormBlankTest.untouchedFormAddsNoNearestDoubleOfARemovedElement`.
