# `as_of` claimed writes that an answer lacked

- **Found by** an independent tester of histories (the clock) and one who followed leads from the code (the rebuild).
- **Symptoms:** after a coordinator's clock had been an hour fast, `as_of` stayed in the future and `lag_ms` at 0, even in a split. After a site's
  rebuild, `as_of` covered a write of the old incarnation that only an unreachable third site held.
- **Cause:** each epoch kept the maximum of all times that any incarnation of the site had ever stated.
- **Fix:** `AsOfPlanner` takes the last admitted time, bounded by the local clock. It ignores a new incarnation's times until the old ones are
  closed, or every site that is not retired has seen the new one and has no more of the old ones.
- **Cost:** `as_of` can fall. Until an old incarnation is retired, each new coordinator needs to hear all sites once before that site's `as_of` advances.
- **Limits:** writes that only the destroyed disks or a salvage hold do not hold `as_of` back. While a clock is fast, `as_of` is the time of the admission.
- **Test:** `AsOfTest`.

## Why the limits have no fix

- **Two fast clocks.** Take one run with correct clocks, and the same run an hour earlier with all clocks an hour fast. Every node sees the same readings and messages, so it gives the same answers.
  Only a time source outside the cluster could tell the runs apart. `as_of` is therefore defined by the sites' own clocks.
- **A salvage.** Take one run in which a site's disks are destroyed, and one in which its unreplicated writes are first salvaged to a directory during a cut. The other sites and the empty successor see the same messages until `rejoin`,
  which may come at any time, even after the retirement. A time that is safe in the second run never advances in the first, so every retention job would stop for good after a site's loss.

An independent check accepted these arguments only in part. Two fast clocks beside correct third sites can be told apart, if most clocks are taken to be right. Holding `as_of` until the old incarnation's retirement or rejoin would cover every salvage but one that rejoins after the retirement. Both fixes were [built later](as-of-ignores-salvage-and-majority.md).
