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
- **Still open:** a part of a bulk that an earlier release applied counts twice if it is resent at other positions after the upgrade. Those ids are hashes,
  so only trying all 10,000 positions finds one. A prototype of that search took 2.9 to 11.9 ms per operation on an empty table in memory (four rounds).
  A new keyed bulk of 1,000 would thus take seconds of each replica's time for 21 minutes after an upgrade, so it was not used.
- **Tests:** `RetriedWriteTest.operationOfBulkAppliesOnceAtAnyPosition` and `partOfOneRecordsOperationsIsRefused`;
  `IdempotencyTableTest.bulkRetriedAfterUpgradeFindsItsVersion2Outcome`.
