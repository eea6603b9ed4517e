# A keep and an unset left sites with different flags

- **Found by:** independent testers of the data model and of recovery.
- **Symptom:** One site listed the record as `deleted_concurrently` and the other did not, while `curie verify` passed.
- **Cause:** The flags were kept when a delta changed no key, but they depend on the existence entry's value. Digests did not cover them.
- **Fix:** A delta that writes the existence entry recomputes the flags. The digest of `verify` and the scrub includes the conflict flag; that of backups does
  not, since manifests store it. A `keep` now spares the creation's entry, so a record that nobody deleted is not marked.
- **Cost:** Not measured.
- **Tests:** `ObjectConflictTest.flagsConvergeAfterAKeepOfVersion2`, `flagsOfAConcurrentKeepAndUnsetConverge`,
  `ScrubTest.replicaWithAWrongConflictFlagRecoversFromTheOthers`.
