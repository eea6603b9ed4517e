# The console said `healthy` during a cut between two other sites

- **Found by** an independent test of the console.
- **Symptoms:** As in the title.
- **Cause:** The status had only this site's links.
- **Fix:** It lists each peer's `silent_sites`, which the coordinators already exchanged.
- **Cost:** The header can show a cut for a moment after another site changes its coordinator.
- **Test:** `console.test.js`.
