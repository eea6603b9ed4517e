# The simulator reported a slow seed as a hang

- **Found by** a developer's run of seeds: 1034 exceeded the limit of 3 minutes.
- **Cause:** the limit was on a whole run's wall time. At 6cc0a8a8 that seed passes alone, after 92 simulated seconds and about 3 minutes of CPU on a busy machine.
  It draws five sites with two shards a node, a scrub every 2 s and a checkpoint every 4 KB, and restarts every node to add a site. Its profile has no peak.
- **Fix:** the watchdog, which exists for loops inside one event, ends a run after 30 s without a new event. The limit of 50 million events ends all other loops.
- **Test:** `TerminationTest.slowRunThatAdvancesHasNoWallTimeout`.
