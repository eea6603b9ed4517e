# Commands and requests silently dropped parts of their input

- **Found by** an independent tester of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `token create --table ,` gave a token for all tables. | The list was empty, which is the default. | Any list of only commas is refused. |
| `--form`, `--context` and `--require` dropped those members of the JSON argument. | They replaced them. | Forms merge, and a difference is refused. |
| An unpaired surrogate was stored as `?`. | `getBytes` replaces it. | It is refused. |
| A JSON line that starts with `{"_error":"line ` was skipped. | Rejected rows have such remarks. | A remark has no other member than its key. |
| `PUT` of a table or index ignored `If-None-Match: *`. | Only bulks and erasures refused the header. | Definitions refuse it too. |

- **Cost:** None known.
- **Test:** `OfflineCommandsTest.reportsError`, `RowReaderTest.recordWithAMemberNamedErrorIsNotSkipped`, `ApiConformanceTest` (`entity_tags`).
