# An exception in an index's terms or in a resolution halted all replicas

- **Found by** a review of the code. No request is known to trigger either; the tests build such records.
- **Symptom:** the exception left the shard's loop on every replica, and again at each replay or index build.
- **Cause:** terms are computed after a write is accepted, and during merges. And `ResolutionMerge` required a floor of every resolution that discards a total, although a fork names the continuation of a run whether it has a floor or not.
- **Fix:** a record whose terms throw gets the overflow posting, and an error in the log. Queries of that index then test the record and fail with `internal`, until the value is replaced. A resolution without a floor has observed no increment, and so discards none. That changes only merges that threw.
- **No fix:** another exception in the merge of a remote delta still halts the node. Its origin has acknowledged the write, and the vector that admits it promises its effect, so skipping it would lose data and let the sites diverge. The origin has applied the same delta under `EvaluationGuard`.
- **An independent check** agreed that the delta must not be skipped, but not that the node must halt. The origin applied it to another state of the record, so its guard proves nothing for this merge, and every replica would halt at each start. Keeping the key's deltas unmerged, and answering its requests with `internal`, would lose nothing. That is left to try.
- **Cost:** none.
- **Tests:** `TermFailureTest`, `ResolutionMergeTest`.
