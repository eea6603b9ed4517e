# Whether a sum was too long depended on the order of its numbers

- **Found by** an independent tester of queries, from the code.
- **Symptom:** `1e500`, `-1e500` and `1e-600` had a sum or got `too_large`, depending on their partitions. Groups of numbers with 1,000 digits also took several times their reservation of memory.
- **Cause:** the limit applied to each partial sum, and each summary was charged 256 bytes.
- **Fix:** the limit of 1,000 digits applies to the result. An addition is refused only if the digits of all its numbers span over 2,000 decimal places, which no order changes. A summary is charged for its digits.
- **Test:** `GroupCountsTest`.
