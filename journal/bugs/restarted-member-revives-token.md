# One restarted control member made a site accept a revoked token

- **Found by** an independent tester of the [fix for a paused member](paused-member-stops-site.md), which caused it.
- **Symptom.** After a split of 14 s with a revocation on the other side, two of five nodes died 30 ms after the heal, while a third was down. When the third started, with partition 0 still
  lacking its majority, all three live nodes accepted the revoked token. It read records that were written after its revocation.
- **Cause.** The restarted member's stored epoch, which counts for 90 s, replaced the running members' exact one. Only a read of a majority marked an epoch as preceding a heal, and two of five could not make one.
- **Fix.** A shard also sets that mark when it learns an epoch that spans a heal within 4 s of its last read of the definitions, or up to four epochs later. Only a heal admits over 10 s of writes that fast.
- **Replaced by** the [catalog epoch](../catalog-epoch.md), which also covers a heal that no running member has seen.
- **Cost.** In this case the site answers `no_quorum` until partition 0 returns, as it did before the fix for a paused member.
- **Test.** `CatalogFreshnessTest.restartedMemberDoesNotOverruleAMinorityThatSawTheHeal`.
