# The status of a copy started a purge without any erasure

- **Found by** a review of the code.
- **Symptom.** `erasure.status` with `source` purged a deleted record's former values from a copy, and could expire its cursors, although the key was not erased in the source.
- **Cause.** Only the command checked the source.
- **Fix.** The site checks it, and otherwise answers `not_erased`.
- **Cost.** One more read for each such request.
- **Test.** `CopyErasureTest.statusOfACopyPurgesNothingUnlessTheKeyIsErasedInItsSource`.
