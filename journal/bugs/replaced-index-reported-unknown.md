# A replaced index was reported as unknown

- **Found by** an independent tester of the core.
- **Symptom:** While an index was replaced, 35 of 1,246 counts got `unknown_index`.
- **Cause:** A replica gave that answer to a gateway that still had the old definition.
- **Fix:** It answers `index_building` while the name is defined.
- **Cost:** None.
- **Test:** `CatalogTest.gatewayThatMissedAReplacementDoesNotReportAnUnknownIndex`.
