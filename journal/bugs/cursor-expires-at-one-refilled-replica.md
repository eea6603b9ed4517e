# A cursor expired although only one replica lacked its former terms

- **Found by** simulator seed 7006.
- **Symptom:** a later page got `cursor_expired` just after its gateway's isolation had ended.
- **Cause:** a replica's second refusal ended the read. The refilled replica was asked twice within 80 ms, while neither of the others served the page.
- **Fix:** if only one replica has lacked the terms, the others get about 2 s, as for a snapshot.
- **Test:** `QueryTest.pageWaitsForBusyReplicasIfOneNodeLacksTheHistory`.
