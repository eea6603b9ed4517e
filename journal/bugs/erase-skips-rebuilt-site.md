# `erase --wait` skipped a rebuilt site

- **Found by** an independent tester of security.
- **Symptom.** The command exited with 0 while an unreachable site held the record.
- **Cause.** It skipped a site that any other listed as retired, and one site had not heard of the rebuild.
- **Fix.** A site is skipped only if every reachable site lists it as retired. `verify` shares the rule.
- **Cost.** None.
- **Test.** `RetiredSitesTest`.
