# One corrupt block cost a salvage the whole partition

- **Found by** a review of the limits of recovery.
- **Symptom.** The last replica of a partition had one corrupt value. The salvage omitted all of that partition's records. A node that had not been started with `--salvage` halted at the read.
- **Cause.** A salvage read a replica whole or not at all, because a missing row would delete its record in the rejoin.
- **Fix.** A stopped replica survives the failed read. The next salvage saves its readable records as an estimate, unless a readable replica has the same entries. A bad value costs only its record. After a bad block of keys, `ReadableKeys` searches for the next key at which a seek succeeds.
- **Cost.** The operator copies those records with `restore-table`. The estimate has no history. A store that RocksDB cannot open, or whose bad block the log's replay needs, still cannot be salvaged.
- **Tests.** `DamagedSiteTest.repeatedSalvageEstimatesThePartitionOfACorruptBlock`, `repeatedSalvageOmitsOnlyTheRecordOfACorruptBlock`, `RocksStorageTest.readableKeysContinueAfterEachDamagedBlockOfKeys`, `SalvageSourcesTest`.
