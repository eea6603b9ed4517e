# A second rotation gave a count token back a removed field

- **Found by** an independent tester of security.
- **Symptom.** After a rotation had narrowed `--field`, with a lifetime below the grace period, the next token listed patient ids.
- **Cause.** A rotation copied the fields of the token that expires last.
- **Fix.** Each rotation marks all predecessors as replaced. The successor gets the unreplaced token's fields. If several differ, it must name its
  own. Their intersection, tried first, silently dropped fields after an upgrade, as an independent tester found.
- **Cost.** None.
- **Test.** `CatalogScenarioTest.rotationRestoresNoRemovedField` and `Version1TokenTest.rotationKeepsFieldsAddedByVersion2`.
