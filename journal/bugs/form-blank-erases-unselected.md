# A blank input erased an unselected field

- **Found by:** an independent tester of the data model.
- **Symptom:** With the `ETag` of a read of `status`, or after a read of over 4,096 values, a form's blank `phone` overwrote the number.
- **Cause:** Without fingerprints, every field counted as displayed.
- **Fix:** A large read keeps its [scope](fields-context-removes-unread.md). An `ETag` has a hash of each requested path, from which the write rebuilds the
  read's context. Refusing all partial tags was rejected: reading again would never help.
- **Cost:** An `ETag` grows by 11 characters per requested field. Beyond 256 fields it replaces nothing. Tags of earlier releases get 412.
- **Tests:** `ReadScopeTest.blankInputSparesAnUnselectedFieldWithoutFingerprints`, `ApiConformanceTest` (`entity_tag_of_selected_fields`).
