# A paused recreation of a table dropped later indexes

- **Found by** an independent tester of the fixes for retries.
- **Symptom:** two clients created a dropped table again. One's node paused, the other declared 8 indexes, and all vanished when the node resumed.
- **Cause:** a recreation deleted the old index definitions one at a time, unconditionally.
- **Fix:** `TableRecreation` reads each record's context, confirms that the table is still dropped, and writes with those contexts.
- **Cost:** one read per old index, and three more, in a recreation. The time was not measured.
- **Test:** `DefinitionOrderTest.pausedRecreationDropsNoLaterIndex`.
