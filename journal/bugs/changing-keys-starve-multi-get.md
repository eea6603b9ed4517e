# A multi-get of changing keys failed on slow nodes

- **Found by** an independent tester of the render queue; see [the earlier fix](holds-expire-in-queues.md).
- **Symptom.** A multi-get got `overloaded` after 8 s if one of its keys kept changing, and the nodes' iterations took 150 ms or more.
- **Cause.** A changing key failed each optimistic attempt, and each hold expired after 400 ms, before its read had arrived.
- **Fix.** If a retry finds changes in only one partition, its read of that partition is a consistent instant, provided that the others have not changed since the previous attempt. That needs no hold. Otherwise a retry asks for twice the time that the failed attempt took, up to 2 s, but only if every leader had answered.
- **Result.** In the test's model, one changing key is read with iterations of 540 ms, and three with iterations of up to 360 ms.
- **Limit.** Beyond that, keys that change in several partitions still get `overloaded`. A hold that covered such an attempt would defer their writes past those writes' own deadline. An independent check found a test that asserted this refusal as correct. It is a known issue again, and `changingKeysOfSeveralPartitionsAreReadOnVerySlowNodes` is expected to fail.
- **Cost.** If a gateway fails after such a slow attempt, the writes of its keys wait for up to 2 s instead of 400 ms.
- **Tests.** `MultiGetTest.changingKeysAreReadOnVerySlowNodes`, `oneChangingKeyNeedsNoHold` and `holdsLastAsLongAsSlowNodesNeed`.
