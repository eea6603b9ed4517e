# A new voter that needed a snapshot stopped its partition and the site's epochs

- **Found by** simulator seed 13000117 at 7f21c381, in which a batch got `overloaded` because "the site did not start an epoch in time".
- **Symptom.** A replica was moving while another one was down. Just after the learner's promotion, the partition committed nothing for over 4 s. A batch held the site's epoch open meanwhile.
- **Cause.** With one of four voters down, each commit needs the new voter. It had acknowledged index 2281 of 2284 committed entries, and rejected the next appends for a gap. The leader then compacted its log to 2283, so the voter needed a whole snapshot. The promotion and the compaction were the same in 0.3.0. The seed retains 4.7 KB of log and spools none; a real node retains far more, and can replay its spool instead.
- **Fix.** A leader compacts no entry that it needs to bring a majority of its responsive voters up to date. It also promotes no learner that has not acknowledged all compacted entries. The seed passes with that, and is identical up to the promotion.
- **Failed attempts.** The seed looked like the [backlog of batches](../atomic-batches.md#what-the-queue-does-not-fix), but the batches before it took 30 ms. The check at the promotion alone changed nothing, because the compaction came after it.
- **Cost.** Such a group keeps the entries that it has, even beyond its share of the retained log. They do not grow, because it commits no more until the voter has caught up.
- **Tests.** `GroupHostTest.retainsEntriesThatANeededVoterLacks` and `RaftTest.learnerIsNotPromotedWhileItLacksCompactedEntries`.
