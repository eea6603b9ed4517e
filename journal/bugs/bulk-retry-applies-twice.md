# A bulk's operation applied twice at another position

- **Found by** independent testers of the data model and of request histories.
- **Symptom:** after a 207, a client resent only the 504 operations with the same `Idempotency-Key`, and counters doubled.
- **Cause:** a write's id hashed its index in the request, and its digest covered the whole request.
- **Fix:** the id is the key, the record, and the operation's ordinal among those on that record. The digest covers only that record's
  operations. They get their first results in any bulk or as a single request, and a different list for the record gets 422.
- **Rejected:** a digest of each operation alone. If the second of two equal increments were resent alone, it would get the first one's
  200 without being applied. Comparing only the operation's own slot fails too, since a gateway's refusal leaves a slot empty.
- **Tests:** `RetriedWriteTest.operationOfBulkAppliesOnceAtAnyPosition` and `partOfOneRecordsOperationsIsRefused`.

## Across an upgrade

A part of a bulk that an earlier release had applied still counted twice at other positions. Those ids are hashes, so only trying all 10,000 positions finds one.

- **Fix:** While a partition may hold outcomes of 0.1.0, its leader answers 422 to each key of an application that has no outcome with its digest. A transient error would
  be retried until the outcomes had expired, and then apply twice. The command line marks its random keys with a prefix, so an operator can still write.
  Refusing only bulks would miss an operation that is resent as a single request.
- **Cost:** Those keys fail for 11 to 21 minutes after an upgrade from 0.1.0. An upgrade from 0.2.0 changes no id.
- **Tests:** `CompatibilityTest.unknownKeyIsRefusedOnlyIfItMayRepeatABulkOfTheFirstRelease`, `IdempotencyTableTest`, `bin/test-upgrade`.

Release 0.2.0 (32b119a3) refused fewer writes, with about 300 more lines. Each operation of a bulk also logged its former id, in about 28 bytes, and the leader tried all positions for each key.

- **Failed attempts:** A search in the state machine took each replica 2.9 to 11.9 ms per operation. As background work on the leader, it got the least share of
  the shard, and took twice as long.
- **Cost:** Writes with new named keys were slow, and got 429 if they waited 3 s. With three nodes on five busy cores, three bulks of 1,000 took
  2.2 to 3.0 s, against 0.13 to 0.26 s without a key. One of 10,000 took 14 s. Without the optimizing compiler they took about 6 s and 59 s, and the latter had some 429s.
