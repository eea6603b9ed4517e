# A node with a corrupt frame and a full disk does not start (open)

- **Found by** an independent tester of the fix for corrupt frames.
- **Symptom.** With 70 MB of log after the gap and 6 MiB free, the node stayed down until space was freed. Nothing was lost.
- **Cause.** That fix stores the entries after a gap, and the replay waits for their checkpoint.
- **Fix.** None was attempted. The earlier fix stays, because without it a start drops acknowledged writes.
- **Test.** `DamagedFramesTest.nodeWithAGapStartsOnAFullDisk`, expected to fail.
