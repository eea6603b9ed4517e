# The status was `healthy` while replication had stopped

- **Found by** independent testers of heals, histories and upgrades, as a part of several other bugs.
- **Symptom:** `healthy` and `link: up`, with only `lag_ms` growing.
- **Cause:** the state covered only the site's own nodes, and `link` only the two coordinators.
- **Fix:** `StallDetector` notices when a connected site starts epochs for 15 s while none is admitted and no row arrives. The site is then
  `degraded`, and `peers[].stall` names the cause and the leaders of the partitions that lag.
- **Cost:** a single epoch that needs over 15 s on the link counts as a stall too.
- **Tests:** `SlowLinkTest.statusNamesAStalledStream` and `statusNamesAStalledCatchUp`.
