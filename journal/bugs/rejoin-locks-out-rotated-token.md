# A rejoin expired a token and suspended its successor

- **Found by** an independent tester of the backups.
- **Symptom.** The salvaged site had rotated an admin token during a cut. The rejoin ended with `unauthenticated`, and neither token could repeat it.
- **Cause.** It [suspended](rejoin-revives-revoked-token.md) every token that only the salvage held, and merged the predecessor's expiry.
- **Fix.** A successor is not suspended if the site [still uses its predecessor](rejoin-revives-rotated-token.md). A revocation ends whole lineages, so the site would accept that successor too if the rotation had replicated.
- **Rejected.** Suspending only after a loss in another site. A cluster that has lost all disks cannot tell that it has.
- **Cost.** A rejoin whose own token expires in the merge still has to be repeated with the successor.
- **Test.** `LossOfAllSitesTest.salvagedSuccessorIsSuspendedOnlyIfTheClusterAcceptsNoPredecessor`.
