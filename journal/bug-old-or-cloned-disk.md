# An old or cloned disk voted without a witness

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** A node that returned from a copy, or ran beside its copy, formed a majority that lacked acknowledged writes. The site stopped when the
  other side returned.
- **Cause:** Only a peer that remembered a later log position, or a changed `peer_endpoint`, revealed the copy.
- **Fix:** A shard also stores the machine id, and the inode and change time of its log's `owner` file. If one changes, its replicas are
  unconfirmed. **A block-level image with the same machine id is still missed.** It has the same bytes and inputs as a node that lost power when the
  image was taken, and that node must form a majority with either peer. Waiting for all three after each restart would end the tolerance of one failed
  node. The later conflict still stops the site, with no alert of its own.
- **Cost:** A node that is moved or copied needs both peers to answer before it votes.
- **Test:** `ShardDirectoryTest`, `GroupHostTest.changedFileIdentityNeedsConfirmationButTheFirstOneDoesNot`; expected to fail:
  `UndetectedRollbackTest`

The first fix used the creation time. A second tester restored a copy over the existing files, which keeps it. A tool that skips unchanged files is still missed.
