# The coordinator's operations ignore `Curie-After`

- **Found by** an independent tester of the security fixes.
- **Symptom:** a cut-off site answers `site.describe` although it lacks the request's version, and so accepts a token that the other side revoked before that version.
- **Cause:** `RequestRouter.submit` passes operations on nodes, sites and backups to the coordinator before any wait, so that they work in an overload and before the first sync.
- **Still open.** No fix has been tried.
- **Test,** expected to fail: `LostVersionTest.coordinatorOperationRefusesAMissingVersion`.
