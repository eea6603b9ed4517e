# A follower that returned during a catch-up ran out of heap

- **Found by** an independent tester of overload.
- **Symptom:** a node with 256 MiB exited about 30 s after its start. Store snapshots retained 93 MiB of write buffers.
- **Cause:** a lagging follower reaches each partition's pin with other write buffers, and its pins could retain the heap's whole share of three, beside the buffer in use.
- **Fix:** a follower's pins retain at most two.
- **Cost:** a busy follower gives up a pin sooner, so a change of leader restarts a transfer more often.
- **Later:** all pins [release their buffers](pins-and-refills-retain-write-buffers.md), also those of leaders.
- **Test:** `PinMemoryTest.followersKeepOnlyThePinsThatFitTheWriteBuffers`.
