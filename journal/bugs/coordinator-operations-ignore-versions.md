# The coordinator's operations ignored `Curie-After`

- **Found by** an independent tester of the security fixes.
- **Symptom:** a cut-off site answers `site.describe` although it lacks the request's version, and so accepts a token that the other side revoked before that version.
- **Cause:** `RequestRouter.submit` passes operations on nodes, sites and backups to the coordinator before any wait, so that they work in an overload and before the first sync.
- **Fix:** every request takes one path, which waits for its versions and then checks its token again. These operations and the topology skip only admission control and the first sync.
  With versions, they count against the limit of waiting requests, which they share with long polls.
- **Cost:** none without `Curie-After`. The Java client adds no versions to these requests by itself.
- **Tests:** `LostVersionTest.coordinatorOperationRefusesAMissingVersion`, `RemoteDefinitionTest.everyOperationAwaitsItsVersionAndChecksItsTokenAgain`.
