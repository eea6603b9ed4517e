# A partial read's context removed unread values

- **Found by:** an independent tester of the data model.
- **Symptom:** After a read of `lab.result`, a form removed a hidden object's result. After a read of `address.postcode`, `set` of `address` removed the street.
  An `unset` or delete did likewise.
- **Cause:** A context's frontier covers the whole record, and only some paths of the evaluator consulted its fingerprints.
- **Fix:** A context has a `ReadScope`: its selected paths, and the hidden objects in them. A removal of an unselected value gets 412. One vector cannot remove
  a newer entry and spare an older one of the same key, so a delta can list spared entries. An older context removes only entries of which it has a fingerprint.
- **Cost:** Context version 3 and delta version 2. A program that deletes after a partial read must read the whole record. Contexts of 0.1.0 prove nothing, and
  get 412.
- **Tests:** `ReadScopeTest.editOfASelectedMemberSparesThatOfAHiddenObject`, `removalOfUnselectedValuesIsRefused`,
  `contextWithoutAScopeRemovesOnlyValuesWithFingerprints`.
