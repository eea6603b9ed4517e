# A recursive chmod hid a restore in place

- **Found by** an independent tester of the disks.
- **Symptom:** A copy from just before a crash was written over the files in place, and `chmod -R` followed. The node took its files for its own, and could vote without acknowledged writes.
- **Cause:** The only trace of that restore is the end marks' change time. The check ignored it if the owner file had changed too, so that a `chmod` or `chown` alone cost nothing.
- **Fix:** [No check can tell](../limits-of-the-fault-model.md#a-copy-in-place-followed-by-chmod--r) the two apart after a crash, so both now make the shard unconfirmed. A planned stop writes a final marker. A copy with that marker has all writes, so a `chmod` after it is still ignored.
- **Cost:** After a crash and a `chown -R` or `chmod -R`, the node needs both peers or a confirmation, as after a reboot. Two tests asserted that such a `chmod` is ignored; they now stop the shard first.
- **Test:** `ShardDirectoryTest.rewriteInPlaceBeforeARecursiveChmodChangesTheIdentity`.
