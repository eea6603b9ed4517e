# A paused control member stopped a site without its definitions' partition

- **Found by** an independent tester of the core.
- **Symptom.** One of five nodes was paused for 13 s, the others were killed, and two of those returned. Without any split, every request got `no_quorum` while partition 0 lacked its majority.
- **Cause.** The restarted members did not know the epoch of their copies, and adopted the paused member's. The epochs since then looked like an unread heal.
- **Fix.** Members [store that epoch](remote-restriction-follows-its-effects.md). A restarted member's counts, although it may be older, unless a [running member has seen the heal](restarted-member-revives-token.md), or a read of a majority has already found it unread.
- **Cost.** That of the stored epoch, whose limit was 90 s instead of 10.
- **Replaced by** the [catalog epoch](../catalog-epoch.md), which has no such limit.
- **Tests.** `CatalogFreshnessTest.oldEpochOfTheOnlyRunningMemberDoesNotCountAsAHeal`, `memberThatMissedAnUnreadHealDoesNotOverruleTheOthers`.
