# A valid version was refused as that of a rolled-back site

- **Found by** the simulator, in seed 300017 at `16183f5d` with frequent site operations and the slowest pace of statuses.
- **Symptom:** after a change of coordinator, a get with `Curie-After` got `site_behind` in the version's own site, which had never been rolled back.
- **Cause:** until it steps down, a deposed coordinator repeats its announcement with the latest epoch that its shard knows. That can be its successor's, which it then
  announced with its own term. Shards disagreed on the term in versions of that epoch.
- **Fix:** a coordinator announces only epochs that its replica has applied. It has no cost.
- **Test:** `DeposedCoordinatorTest`.
