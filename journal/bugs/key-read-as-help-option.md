# A write to a key such as `-hQ12` did nothing and succeeded

- **Found by** an independent tester of the clients.
- **Symptoms:** `update`, `delete` and `erase` of a key that starts with `-h` or `-V` printed the help or the version, and exited with 0.
- **Cause:** The parser read the key as clustered short options, and a help option suppresses all other errors.
- **Fix:** Only an argument that is exactly a help or version option prints them. Any other exits with 2, and advises `--`.
- **Cost:** None known.
- **Test:** `OfflineCommandsTest.reportsError`.
