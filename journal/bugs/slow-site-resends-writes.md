# A site with slow local links resends most writes, and more of them fail

- **Found by** a tester of the fourth fix for [restrictions from another site](remote-restriction-follows-its-effects.md), which caused it.
- **Symptom.** With 100 to 150 ms of one-way delay inside a site of six nodes, another site writing, and no heal, 90 of 895 writes failed on real processes,
  against 42 of 1,229 before that fix. The median latency was about 40% higher. None failed at 60 ms.
- **Cause,** traced in the simulator.
  1. By the time a leader checks a write, the other site's `as_of` is often over 1.5 s past the epoch of the gateway's copy of the catalog.
     The leader takes that for a heal, and answers `EPOCH_REFUSED`: to 15% of writes at 60 ms, and about 60% at 100 to 150 ms.
  2. The gateway reads the definitions unless its copy is fresh again, which can take over 2 s, and resends the write. Both count against the 4 s of the first attempt.
  3. `CallClient` abandons a call after 0.3 to 0.4 s without a message from its peer, and sooner while it opens a channel. That is about one round trip here, so a step
     often takes several attempts. The write ends as `outcome_unknown` or `no_quorum`. Abandoned calls also cause the failures that remain without the check.

  | Simulated, at 150 ms | Failed writes of 600 |
  | --- | --- |
  | With the leader's check | 96 |
  | Without it | 32 |
  | With it, and new deadlines for the resend | 31 |

- **Rejected attempt.** New deadlines for the resend. That is only a larger timeout: the needless refusals and their latency stay, and a write's attempts can last twice as long.
  It was not tried on real processes. Removing the check would let a revoked token write after a heal.
- **Fix.** With the [catalog epoch](../catalog-epoch.md), a leader refuses only a write that has missed a change. That alone leaves 30 failures of 600.
- **Second fix.** `CallClient` adds each peer's round trip, up to 500 ms, to its limits. That leaves none. A channel's confirmation echoes the time of its request, which gives the sample.
  A call's duration includes the server's work, so it can only lower the estimate. Below 100 ms the limits are unchanged. Neither fix was measured on real processes.
- **Test.** `SlowSiteWriteTest.noWriteFails`.
