# A rejoin voided a rebuilt site's `keep`

- **Found by** a developer's review, and reproduced in the simulator.
- **Symptom:** a kept record was marked `deleted_concurrently` again, although the salvaged site had never seen it.
- **Cause:** the successor of a retired incarnation [counted as retired](keep-hides-salvaged-delete.md) if the salvaged partition had none of its writes.
- **Fix:** it counts so only if the salvaged site had none of its epochs either. There is no cost.
- **Test:** `RecoveredKeepTest.retiredPredecessorOfAKnownIncarnationVoidsNoKeep`.
