# A link outage of 30 s discarded the rows of a catch-up

- **Found by** an independent tester of replication.
- **Symptom.** The transfer started from zero after each such outage, so a heal over a flapping link never ended.
- **Cause.** The coordinator aborted a catch-up whose source was unreachable, even if the abort helped nothing.
- **Fix.** It aborts only if another source exists, or if a connected site's changes, a purge, a retirement or a restore wait for the catch-up's end. Otherwise the transfer resumes, from a new pin if the source has released the old one.
- **Failed attempts.** None.
- **Cost.** The hidden versions keep their disk space during the outage, and writes to their keys update both versions. A leader's report has one more flag.
- **Tests.** `ConnectedSitesTest.transferKeepsItsRowsDuringAnOutageOfItsOnlySource`; `purgeEndsATransferWhoseSourceIsUnreachable` covers the abort.
