# Statuses that had queued behind a cut flooded the heal

- **Found by** a developer's first heals of five sites with 1,024 partitions.
- **Symptom:** the heal sent 8 times the compressed changes, restarted each stream over 20 times, and held queries for 12 s.
- **Cause:** each leader sent five statuses a second into every cut link. They compress to a few bytes, so a connection that outlived the cut delivered
  all of them, beside the current ones. Each outdated status changed a subscription, which sent its deltas again.
- **Fix:** a shard that has been silent for 2 s gets only pings, and a status that a newer one has overtaken is ignored.
- **Result:** 4.2 times instead of 8. Deltas were 1.9 times the changes, and the rest was statuses. About a third of the deltas still arrived twice; that had [other causes](heal-repeats-deltas.md).
- **Cost:** streams resume up to a ping's period and round trip later. A status has one more field.
- **Tests:** `PartialCutTest.noStatusesQueueUpBehindACut`, `SlowLinkTest.overtakenStatusesRestartNoStream`.
