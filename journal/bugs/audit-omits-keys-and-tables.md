# The audit log omitted keys, tables and some requests

- **Found by** an independent tester of security.
- **Symptom.** A backup's events had no keys, a drop did not name its table, and a forbidden read of definitions or a malformed request left no event. By the code, so did
  a bulk that a crash interrupted.
- **Cause.** Events ignored the arguments and results of administrative requests, and were made only from responses.
- **Fix.** They include those tables and keys. Forbidden and unparsed requests are recorded, and a bulk that is running at a flush is recorded as `started`.
- **Failed attempt.** Listing every key of a backup: an independent tester showed that one backup then deletes a node's whole log.
  Only counting them made a search for a key miss backups. They now have files of their own, as do the keys of a restore.
- **Cost.** Those files displace up to a quarter of the other events. A restore's responses carry its keys. Neither was timed.
- **Tests.** `GatewayTest.auditsAdministrativeAndRefusedRequests`, `auditNamesEachKeyOfBackup`, `auditNamesEachKeyOfRestore` and `auditsWriteThatIsStillRunning`;
  `AuditLogTest.keysOfBackupsUseFreeSpaceAndAtMostAQuarterOfAFullLog`.
