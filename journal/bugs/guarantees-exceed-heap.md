# The guarantees of small requests added up to more than the heap

- **Found by** a review of the [memory budget](../products-of-sizes.md#one-memory-budget).
- **Symptom:** None on processes. 3,900 multi-gets of 25 KB that each needed an unavailable partition failed too quickly to accumulate, on a node with 256 MiB of heap. A slow partition would hold them longer.
- **Cause:** Each of 16,384 requests in flight could hold 8 KiB of itself and 32 KiB of replies regardless of the others, and each index read another 32 KiB. That is over 1 GiB.
- **Fix:** The guarantees of reads end at three times their pool's capacity, and those of requests at twice theirs. Together that is 98 MiB of a heap of 256 MiB. Large items alone cannot end them.
- **What remains:** All shares, their overshoots and these bounds together still exceed the heap, so its margin rests on their not being full at once.
- **Cost:** With 256 MiB of heap, a gateway holds about 5,000 requests of 8 KiB instead of 16,384.
- **Tests:** `MemoryBudgetTest.smallReadsTogetherHoldAQuarterOfASmallHeapAtMost` and `LoadShedderTest.smallRequestsTogetherHoldASixthOfASmallHeapAtMost`.
