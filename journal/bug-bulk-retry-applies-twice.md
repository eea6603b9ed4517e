# A bulk's operation applied twice at another position

- **Found by** independent testers of the data model and of request histories.
- **Symptom:** after a 207, a client resent only the 504 operations with the same `Idempotency-Key`, and counters doubled.
- **Cause:** a write's id hashed its index in the request, and its digest covered the whole request.
- **Fix:** the id is the key, the record, and the operation's ordinal among those on that record. The digest covers only that record's
  operations. They get their first results in any bulk or as a single request, and a different list for the record gets 422.
- **Rejected:** a digest of each operation alone. If the second of two equal increments were resent alone, it would get the first one's
  200 without being applied. Comparing only the operation's own slot fails too, since a gateway's refusal leaves a slot empty.
- **Cost:** a bulk that an upgrade interrupts is retried under ids that the old release did not store. So each operation of a bulk with a
  named key also carries its former id: about 28 bytes in the log, one more lookup, and a second hash of the body. The time was not
  measured. Single writes and the Java client's generated keys are unchanged.
- **Tests:** `RetriedWriteTest.operationOfBulkAppliesOnceAtAnyPosition` and `partOfOneRecordsOperationsIsRefused`;
  `IdempotencyTableTest.bulkRetriedAfterUpgradeFindsItsVersion2Outcome`.

## Across an upgrade

A part of a bulk that an earlier release had applied still counted twice at other positions. Those ids are hashes, so only trying all 10,000 positions finds one.

- **Fix:** While a partition may hold such outcomes of named keys, its leader does that for each named key before it logs the write, for at most 630 s. An
  outcome of another request gives 422, since its digest cannot show whether the operation is the same.
- **Failed attempts:** A search in the state machine took each replica 2.9 to 11.9 ms per operation. As background work on the leader, it got the least share of
  the shard, and took twice as long as now.
- **Cost:** Writes with new named keys are slow in that time, and get 429 if they wait 3 s. With three nodes on five busy cores, three bulks of 1,000 took
  2.2 to 3.0 s, against 0.13 to 0.26 s without a key. One of 10,000 took 14 s. Without the optimizing compiler they took about 6 s and 59 s, and the latter had some 429s.
- **Test:** `Version2RetryFilterTest`.
