# A rejoin dropped a staged epoch that exceeded the memory

- **Found by** an independent tester of the backups, who read the code. The simulator confirmed it.
- **Symptom.** A site had staged 100 writes of a lost incarnation, and [waited to merge them from its disks](oversized-epoch-lost-with-origin.md). The fence of a rejoin dropped 98 of them, which an older backup does not bring back.
- **Cause.** Only `site.retire` checked for such an epoch before it fenced the actor.
- **Fix.** `site.fence` makes the same check, and the command retries.
- **Cost.** A rejoin waits for that merge, and for up to 20 s without progress.
- **Test.** `LargeAdmissionTest.rejoinOfAnOlderSalvageWaitsForAStagedEpochBeyondTheMemory`.
