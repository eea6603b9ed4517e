# `site retire` retired a site that the command reached

- **Found by** an independent tester of the operator's tools.
- **Symptom.** A site that served behind a cut was retired, and became `rolled_back` at the heal.
- **Cause.** The incarnation that answered the command counted as running only if its site had had another one. A test asserted that.
- **Fix.** It always counts, unless it is salvaged or already retired. Stop a site to retire it.
- **Test.** `SiteRetirementTest.incarnationThatServesBehindACutIsNotRetired`, which replaces that test.
