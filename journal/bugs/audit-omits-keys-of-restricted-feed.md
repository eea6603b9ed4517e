# The audit log had only the aliases of a restricted token's feed

- **Found by** an independent tester of access control.
- **Symptom:** a search of the audit log for a record's key missed each read of it from such a feed.
- **Cause:** the event took the change's key, which an alias had already replaced.
- **Fix:** it takes the record's key. The switch names every kind of response, so a new one does not compile until it is audited.
- **Cost:** none.
- **Test:** `GatewayTest.auditNamesTheRecordsOfAFeedWithAliases`.
