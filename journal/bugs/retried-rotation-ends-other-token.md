# The retry of a rotation ended a concurrent rotation's token

- **Found by** an independent tester of the fixes of rotations.
- **Symptom.** Two sites rotated one name in a split. After the heal, a retry of one request expired the other site's new token.
- **Cause.** A retry completes an interrupted rotation, and took all other tokens of the name for its predecessors.
- **Fix.** The new token's record lists its predecessors.
- **Cost.** One hash per predecessor in that record. Earlier releases ignore the item.
- **Test.** `CatalogFreshnessTest.retriedRotationSparesTheTokenOfAConcurrentOne`.
