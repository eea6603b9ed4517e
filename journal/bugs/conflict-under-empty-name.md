# A conflict under an empty member name could not be discarded

- **Found by:** a review of the code, without a reproduction on real processes.
- **Symptom:** A read listed the conflict as `a.`, which `discard` refused.
- **Cause:** Dotted names had no empty segments, but members can have empty names.
- **Fix:** `discard` accepts every name that a read lists.
- **Cost:** None.
- **Tests:** `ApiConformanceTest` (`conflict_under_an_empty_name`).
