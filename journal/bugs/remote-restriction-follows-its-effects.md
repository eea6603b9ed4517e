# Another site showed later writes before it enforced a revocation

- **Found by** an independent tester of the clients.
- **Symptom.** For up to a second, a revoked token read records in another site that were written after its revocation, and a write without a context
  replaced a value that was written after `require_context` had been turned on.
- **Cause.** Shards poll for other sites' definitions, and trusted their copy for 2 s whatever had been admitted since.
- **Fix.** A copy also expires once another site's `as_of` has advanced by over 1.5 s, as in a heal. The origin acknowledges such a change only after 2 s.
- **Failed attempt.** A window of 15 epochs, which an idle site takes 15 s to pass.
- **Second fix.** A tester of that fix found that a retry skipped the wait. The request now decides, not its changes.
- **Third fix.** The same tester found two more ways. A gateway that missed a heal's announcement returned the heal's records on its old copy. Replies now carry
  their shard's highest epoch number, and an unannounced number, from a reply or a local log, expires the copy. And while the definitions' partition did not answer,
  the control members' copies counted as current. Each now names the epoch whose definitions it has, and counts only if that lacks at most 10 s of another site's writes.
  Every shard also reads the definitions as soon as a heal is announced.
- **Failed attempt.** Allowing those copies only the 1.5 s. It passed 300 simulated losses of the partition, but a tester of the fix stopped an idle site in 4 of 12 on real processes,
  with no heal: one more epoch starts after the loss, and no node can read its definitions.
- **Fourth fix.** A gateway that had missed the announcement, and had had no reply or log entry since, still checked writes with its old copy. A write now names the epoch of that
  copy, and its leader, which knows the current epoch, refuses it if the window is exceeded. The gateway then reads the definitions, checks the token and the table again, and resends it.
  It also checks the token again after a wait for `Curie-After`. Administrative changes read the epoch register before their authorization.
- **Rejected design.** Reading the register before every write, which would load the control members with each shard's write rate.
- **Fifth fix.** After a restart of all control members, none knew the epoch of its copy, and all copies counted. Members now store that epoch, with a checkpoint
  at each heal, read or not. An epoch from a periodic checkpoint can be 30 s old, so it counts for 90 s instead of 10.
- **What remained.** If the definitions' partition failed between a heal and the first read of it, the copies still counted if the split was under 10 s, or under 90 s if a control member
  also restarted and [no running one had noticed the heal](restarted-member-revives-token.md). They then looked as after a failure without a heal, so no lower limit helped.
- **Final fix.** The [catalog epoch](../catalog-epoch.md) replaces all of these time limits, and the origin's wait. The numbers in replies and writes stay, and now name that epoch.
  An administrative change is refused if neither the register nor the system table can be read.
- **Cost.** After an admission that changes the definitions, requests wait for one read of them, writes in flight are sent twice, and each control member checkpoints its first shard.
  If that partition fails before any shard has read it, the site answers `no_quorum` until it returns.
- **Tests.** `RevocationTest`, `RemoteRestrictionTest`, `RemoteDefinitionTest`, `GatewayTest.refusesAdministrationWithATokenThatAMissedHealHasRevoked`, `CatalogFreshnessTest.copyStaysStaleWhileTheSystemPartitionIsUnreadableAfterAHeal`,
  `copyStaysStaleThroughARestartOfAllMembers` and `restartOfAllMembersKeepsTheirDecision`.
