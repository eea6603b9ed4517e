# A slow read got `no_quorum` when one replica failed

- **Found by:** reading the code after `LargeRequestsTest` had got 503 for 2 of 48 large scans on a saturated machine. That failure was not reproduced, so this is only its likely cause.
- **Symptom:** A read that had taken its replica over 4 s failed with `no_quorum` as soon as that node crashed, although the other two replicas were running. A node that is silent for about 400 ms ends a call in the same way.
- **Cause:** A call may run for minutes, but the deadline for retries counts from the start of the read. The first failed call after it ended the read.
- **Fix:** `Scatter` asks each replica once, whatever the time. The deadline ends only the later rounds.
- **Cost:** If every replica is slow and then refuses, the read fails after up to four calls instead of one.
- **Test:** `SlowCallTest`, with a crash before the deadline as its control.
