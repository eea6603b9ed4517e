# Read errors of 20 s made two nodes destroy a log block

- **Found by** an independent tester of suspected bugs.
- **Symptom:** Both holders of an acknowledged write replaced its intact block with zeros, and the site stayed down.
- **Cause:** A few unreadable blocks of the log were replaced after 10 s, whatever the peers held.
- **Fix:** The shard first recovers its log without writing, with zeros for those blocks. It replaces the file only if that loses nothing, if running peers have logs that reach the ends in the summaries of the gap, or if they can refill it.
- **Rejected:** Requiring a majority without the shard. One bad sector during a refill, or one on each of two nodes, would then stop the site for good.
- **Cost:** If two nodes have lasting bad sectors in entries that the third lacks, both wait, unless [each holds the other's entries](bad-log-sectors-wait-for-each-other.md).
- **Test:** `ShardOpenerTest.unreadableLogBlockIsNotReplacedWhileThePeersMayLackItsEntries`, `PeerCoverageTest.gapInTheLogIsCoveredOnlyByAPeerThatHasItsEntries`.
