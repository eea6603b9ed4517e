# `curie status` exited with 0 on a node that had lost its majority

- **Found by** `PromisesTest.siteWritesWithTwoReplicasAndRefusesWithOne`, which failed once on a busy machine.
- **Symptom:** The last node of a site refused writes and was not ready, but its status listed all partitions as available.
- **Cause:** The coordinator counts the leaders' reports of the last 2 s, while a node's catalog expires 1 to 2 s after the loss. A coordinator normally steps down within 1 s, which hid the gap, but it waits up to 8 s if its followers have stalled before. Only the bootstrap token gets a status with an expired catalog.
- **Rejected:** A wait in the test, which an independent check found less strict. An exit code from the node's readiness would fail after each short pause, and before a first sync.
- **Fix:** If a status lists all partitions but the node's catalog has expired, `StatusConfirmer` waits for a refresh. If that fails, or the node knows that the control majority is lost, `available_count` is `null`, and the state is not `healthy`.
- **Cost:** Such a status can take up to 4 s longer.
- **Test:** `ReadinessTest.statusWithAnExpiredCatalogDoesNotReportAllPartitions`, whose four cases failed without the fix.
