# A catch-up was aborted before its restarted source had a coordinator

- **Found by** a simulator test, after an unrelated change of timing.
- **Symptom.** After a restart of the source site, the receiver aborted its catch-up and started another. No data was lost.
- **Cause.** A partition reported the lost pin while the link to the source's coordinator was still down, so no site seemed able to grant the next pin.
- **Fix.** The receiver does not abort until that link has been down for the 5 s that a request for a pin gets.
- **Cost.** If the source stays down, the abort is up to 5 s later.
- **Test.** `CatchUpRoundsTest.lostPinKeepsTheStagedRows`.
