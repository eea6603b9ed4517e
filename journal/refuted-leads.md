# Refuted leads

These suspicions were examined, and are no bugs.

## Clients and import

- An import after a revert does not skip an edited counter; see `RecordHistoryTest.revertedEditOfAnExportedCounterIsImportedAgain`.
- By the code, a cut-off restored site rejects only those rows of `import --replace` that would lift `deleted_concurrently`, for the same reason as `keep`: that could hide a later delete.
- By the code, a resumed import that rejects the earlier row of a repeated key writes nothing, and its message now names a later row as a possible cause.
- A sum of 1,000 digits with a sign exceeds the 1,000 characters of any number, which released clients enforce too, so it gets 413; the manual had said digits.
- Python's `request_timeout_seconds` limits the retries, as documented, and a response that keeps arriving is read to its end.
- Python retries a certificate that fails verification because each connection reads `ca_file` again; the write is not applied, and the error names the cause.
- By the code, a JWT whose provider has replaced `groups` with a reference gets 401 with a message that it has no valid group, which is the safe answer.
- By the code, the collector's copy of a misread value keeps the original checksum, so it is never served, and its replica is refilled like any damaged one.
