# Uncommitted writes made a rejoin refuse a whole salvage

- **Found by** an independent check of the [limits of recovery](../limits-of-recovery.md).
- **Symptom.** A salvage that had replaced the uncommitted writes of an earlier one was refused, with all its acknowledged writes.
- **Cause.** A replacement may be a retry, and the rejoin did not tell which records that could affect.
- **Fix.** Both suffixes merge as concurrent writes. A retry names the same record and counter as its original, so the rejoin lists the records that both suffixes wrote, and omits the second one's increments of the counters that the first incremented.
- **Cost.** The operator checks the listed records.
- **Tests.** `SalvageMergeTest.salvageThatReplacedUncommittedWritesCountsNoRetryTwice`, `supersededSalvageBringsTheWritesOfAnotherSite`.
