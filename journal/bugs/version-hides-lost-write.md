# `Curie-After` passed although its version saw a lost write

- **Found by:** The developers knew of it, and an independent tester reproduced it on real processes.
- **Symptom:** After a rollback, a client got `not_found` for its own record.
- **Cause:** A version named the branch of one partition, and epoch numbers are reused. An idle partition also returned a version older than the one that the read had waited for.
- **Fix:** It also names the coordinator term of each of its epochs. Announcements bring the terms to every shard, which compares them without a request.
  A read with `Curie-After` returns versions of the current epoch.
- **Cost:** About 6 bytes per incarnation in a version. Announcements carry the last terms, and all of them twice a second, which a restarted node may wait for. Not measured.
- **Test:** `UndetectedRollbackTest.versionThatSawALostWriteOfAnotherPartitionIsRefused`; for the remaining [limit](../limits-of-the-fault-model.md), `inTheEpochOfTheImageOnlyTheLostWritesOwnVersionIsRefused`

A term that the site had dropped, after 64 later ones, at first counted as a match. The control group now archives those terms, at about 25 bytes each, and a shard asks its members once
about such a version (`versionsOfDroppedTermsAreStillToldApart`).

One case remains. A read in the image's own epoch, which lasts up to a second, involves only its partition, so its version has the same bytes whether or not another
partition had a write after the image. The restored site has the same bytes as one that lost power at that moment, which must accept the version. Only a read of all partitions for
each version could separate them, and then no partition would serve while another lacks its majority.
