# The exit code of `erase` did not tell whether the record was purged

- **Found by** an independent tester of security.
- **Symptom.** Without `--wait` it exited with 0 while a site said `not_erased`. With a table's admin token, `--wait` erased and then exited with 1.
- **Cause.** It asked no site without the option, and `erasure.status` needed a token for all tables.
- **Fix.** `erase` waits 60 s by default, and a table's admin may read its erasure status.
- **Cost.** A script that must not wait needs `--wait 0`.
- **Test.** `CommandsTest` and `GatewayTest.adminOfTableMayOnlyReadItsErasureStatus`.
