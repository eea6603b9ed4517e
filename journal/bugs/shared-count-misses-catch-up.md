# A large site's counts and lookups missed a catch-up

- **Found by** an independent check of the promises. It was first [left as a documented limit](../suspected-recovery-bugs.md).
- **Symptom:** in a site of seven nodes, counts were 0 for half a second after a get had shown a rejoined record. The manual says that an answer never misses a catch-up.
- **Cause:** shared counts and the term directory serve results of up to 0.9 s ago, whatever was admitted since.
- **Fix:** a request names the last epoch that admitted a catch-up. That epoch is part of a shared count's key, and a directory polls its sources again when it rises.
  The gateway learns it from the register. Such a site lists a catch-up for a second before it admits it, so a read of the register without a catch-up stays valid for 0.9 s.
- **Rejected:** a read of the register for every request would load the control members at all times. The gateway's latest announcement can be older than another gateway's.
- **Cost:** during a catch-up, and after an idle second, each such request waits for a shared read of the register. A very short catch-up takes up to a second longer. Three messages have a new field.
- **Test:** `RejoinedCountTest`, which had allowed a second.
