# An imported resolution revived removed members and set elements

- **Found by** an independent tester of the connectors.
- **Symptoms:** A row that kept one object of a conflict brought back a phone number and a language that had been removed since its export.
- **Cause:** A conflict counted as changed only if it had a new entry or fewer than two values. A removal below it leaves neither.
- **Fix:** Under the rules of version 5, `ExportedRow` compares the conflict's objects, registers, sets and counters with the fingerprints of the read, and refuses the row with `CHANGED_CONFLICT`. The first attempt required the fingerprint of the objects for every map, but a map that only dotted names have created has none; a property test showed the false refusals.
- **Cost:** Such a row needs a new export. Logged imports of earlier versions keep their result.
- **Test:** `ImportEvaluatorTest.resolutionRevivesNoRemovedMember`.
