# A sum of 1,000 digits is refused if it has a sign or a fraction

- **Found by** an independent tester of the queries.
- **Symptom:** The sum of `-1e999` and `-1` gets `too_large`, although the manual promises 1,000 digits.
- **Cause:** A sum is sent as a number, which has at most 1,000 characters with its sign, point and exponent.
- **Status:** Open. No answer is wrong. The released Java clients check that length when they decode a number, so no response can give them such a sum.
- **Rejected, without code:** A longer limit for all numbers would let a new client store records that released clients cannot read. A longer limit for sums over HTTP alone is possible, but needs a second type of number.
- **Test:** `GroupCountsTest.sumOf1000DigitsMayHaveASignOrAFraction`, which is expected to fail.
