# A stalled disk exhausted the heap

- **Found by** an independent tester of disk faults.
- **Symptom:** A node with 256 MiB of heap stopped after a disk stall of 10 s under writes.
- **Cause:** It accepted 64 MiB of unsynced records whatever its heap, in an array that doubles.
- **Fix:** The bound follows the heap. Followers stop at a third of it, so that a burst does not make writes fail with `disk_full`.
- **Cost:** A follower that has dropped entries gets them again after a heartbeat. Not measured.
- **Test:** `LogBoundsTest.unsyncedEntriesOfStalledDiskAreBoundedByHeap`.
