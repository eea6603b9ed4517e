# A rejoin made a revoked token valid again

- **Found by** an independent tester of the backups, in the code.
- **Symptom.** A token was revoked in another site after a salvage, and all sites were lost. After the rejoin, the token was valid.
- **Cause.** Only backups had their tokens suspended. A salvage was taken for newer than the cluster.
- **Fix.** A rejoin suspends each salvaged token that the site does not hold.
- **Cost.** A token that had not left the salvaged site needs `curie token enable`.
- **Test.** `LossOfAllSitesTest.salvagedTokenWhoseRevocationIsLostIsSuspended`.
