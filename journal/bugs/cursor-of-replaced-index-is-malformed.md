# The cursor of a replaced index was called malformed

- **Found by** an independent tester of queries.
- **Symptom:** a minute after a replacement, the next page got 400, which no client answers by repeating its query.
- **Cause:** the cursor's signature covered the index's fields, so it looked forged once the shard had dropped them.
- **Fix:** an outer signature covers the query without those fields. A cursor that has only that one right gets `cursor_expired`.
- **Cost:** 13 more bytes and one more signature for each cursor, and more for a restricted token.
- **Test:** `IndexReplacementTest.cursorOfAFormerDefinitionExpires`.
