# The heal benchmark could report a right answer as wrong

- **Found by** one run of `BenchCommandTest` on a saturated machine: a page and a count of the cohort were each wrong by one key.
- **Likely cause:** the oracle read one marker, and assumed that the other side's whole bulk became visible with it. That holds for a catch-up. The test's short split
  heals by the stream, which admits a bulk that spans two epochs in two steps. The oracle also allowed no staleness for the changes of a site's own side.
  The failure was not reproduced, so this is inferred from the code.
- **Fix:** each side opens one marker before its bulk, and another after it. Answers must be exact before the first is visible, and from a second after the last. For a catch-up,
  that is the same check as before. The probes start a second after each side has converged.
- **Cost:** the benchmark's split lasts a second longer.
