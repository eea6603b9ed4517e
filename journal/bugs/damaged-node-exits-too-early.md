# A damaged node left before its stale peer had caught up

- **Found by** an independent tester of the disks, before the release.
- **Symptom.** The third node started 60 MB behind. The damaged node exited 5 s later, and the site committed nothing for the remaining 42 s of the run.
- **Cause.** The check for the planned exit counted every intact replica, however far behind it was.
- **Fix.** Each group needs a leader, which must see a majority that keeps up without the damaged node.
- **Test.** `DamagedNodeTest.restartWaitsUntilAStalePeerHasCaughtUp`.
