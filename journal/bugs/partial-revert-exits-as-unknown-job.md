# A partial revert had the exit code of an unknown job

- **Found by:** independent testers of the backups and of reverts.
- **Symptom:** A revert whose job had expired or lost entries exited with 3, like one of a mistyped job, although the manual says 1.
- **Cause:** The site reports the omission as `not_found`, and the command mapped each 404 to 3.
- **Fix:** The command exits with 1 for that response. An unknown table, and a job without any write, still give 3.
- **Test:** `OfflineCommandsTest.revertThatMayHaveMissedWritesIsAFailure`.
