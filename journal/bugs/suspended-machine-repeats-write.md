# A node that resumed from a machine's suspension applied old writes again

- **Found by** the developers as a [limit](paused-node-repeats-write.md), and reproduced by an independent tester of suspected bugs.
- **Symptom.** After a suspension of 22 minutes, counters doubled and deleted records returned.
- **Cause.** Each step bounds a write's age on the shard's clock. That was `System.nanoTime`, or `CLOCK_MONOTONIC`, which omits a suspension.
- **Fix.** The shard's clock is `CLOCK_BOOTTIME`. A suspension is now a pause like any other, for socket buffers, retries and calls between nodes alike.
- **Failed attempts.** None. A check of the wall clock in `StallDetector` would have left out the requests that a gateway had already read.
- **Limit.** A hypervisor that stops all of a guest's clocks leaves nothing to measure.
- **Cost.** Each reading of the clock is a foreign call with an array of two longs. Its time was not measured.
- **Test.** `SuspensionTest.shardClockIncludesASuspensionOfTheMachine`. The tests of a pause cover the rest.
