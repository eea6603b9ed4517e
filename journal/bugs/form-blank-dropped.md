# A form that cleared a field wrote nothing

- **Found by:** an independent tester of the data model.
- **Symptom:** One user changed `phone`. Another cleared it in an older form and got 200, but no conflict.
- **Cause:** A context had no fingerprint of a register's path, so a replaced register looked absent, and a blank for an absent field does nothing.
- **Fix:** Each displayed register has a fingerprint of its path. Reusing the type fingerprint of resolved registers failed a test: it let a context replace a
  value that reused its dot.
- **Cost:** A context grows from 8 to 16 bytes per register. With all fixes of contexts, one of 24 fields has 438 bytes instead of 242.
  Rendering and signing it took 5.8 to 6.7 µs instead of 4.2 to 6.4 µs, in three alternating runs on a busy machine.
- **Tests:** `ReadScopeTest.blankInputConflictsWithAnEarlierEdit`.
