# Refuted leads

These suspicions were examined, and are no bugs.

## Clients and import

- An import after a revert does not skip an edited counter; see `RecordHistoryTest.revertedEditOfAnExportedCounterIsImportedAgain`.
- By the code, a cut-off restored site rejects only those rows of `import --replace` that would lift `deleted_concurrently`, for the same reason as `keep`: that could hide a later delete.
- By the code, a resumed import that rejects the earlier row of a repeated key writes nothing, and its message now names a later row as a possible cause.
- Python's `request_timeout_seconds` limits the retries, as documented, and a response that keeps arriving is read to its end.
- Python retries a certificate that fails verification because each connection reads `ca_file` again; the write is not applied, and the error names the cause.
- By the code, a JWT whose provider has replaced `groups` with a reference gets 401 with a message that it has no valid group, which is the safe answer.
- By the code, the collector's copy of a misread value keeps the original checksum, so it is never served, and its replica is refilled like any damaged one.

## Reverts and event times

- A copy can list the hidden values of a conflict in another order, and so can a revert, but only the displayed value has a promised position, and `RetractedCounterTest` and `RetractionTest` find all values in each copy.
- A record stays `deleted_concurrently` after a revert if a user has incremented it while it was marked, because that edit has survived the delete too, and only `keep` lifts a mark.
- A user's form keeps a removed increment through a revert if its number had that increment, as the specification says.
- If one job removed a counter in two sites and each reverted only its own removal, the conflict until a repetition is that of a revert that had not received all of its job.
- The copy of a counter's own number changes its `ETag` only if an assignment of that number has increments beside it that add up to 0; the copy makes that assignment include them, which changes later merges.
- In the seeds 2542, 3716 and 5487 of `LiveValuesPropertyTest`, a `keep` with an `ETag` follows a delete that removed nothing, which is no change; see `KeepTest.deletesThatRemoveNothingFromAMarkedRecordAreNoChange`.
- Seed 18041 of `RecordPropertyTest` lists a counter of 0 beside a register of 0, which are different values.
- In seed 5971 of `ProtectedWritePropertyTest`, the form and the explicit edits give the same values, and the test expects the base of a run whose removed part adds up to 0.

## Backups and recovery

- A `backup assist` that starts as `create` ends waits for the next backup, and gives up after `--timeout`, which is 30 s.
- `restore-table` refuses its source's name after a drop and a new creation with a clear error and no change, and the copy can precede the history and the indexes.
- `backup.check` [cannot be atomic](unchecked-restores.md#limits) with a retirement in a cut-off site, and the heal then reports `rolled_back` or `diverged` and loses no write.
- `DetachedWrites` counts one dot for each lost entry, which affects only estimates, and the manual says that those may keep a removed value or decide a condition differently.
- An epoch beyond the memory is [merged from the disks](bugs/oversized-epoch-lost-with-origin.md) with three nodes or four shards too: real sites showed all 80 of 80 writes once the origin had sent its whole stream, and a catch-up can start before that (`LargeAdmissionTest.retirementWaitsForSeveralStagedEpochsBeyondTheMemory`).
- An erasure stays `purging` after a salvage and a wipe until the rejoin or a retirement, as the [manual](../docs/erasure.md) says.

## Paged queries

- A query can miss or repeat a key that its site has shown as deleted between two pages, but such a key does not match throughout, so no promise covers it. A key whose delete and creation become visible together is listed once; see `MovedKeyTest.keysThatAnotherSiteRecreatesInASplitAreListedOnce`.

## History and clocks

- By the code, `as_of` claims no later write if a coordinator's own clock is wrong, because the recipient takes the earlier of the two sites' times, as the manual says.
- An unconfirmed node cannot tell whether its clock or its peer's is wrong, so only the longer retention loses no entry; the manual says so, and such an entry's `time` is that of its node.
- In the simulator, the history of a salvage that is rejoined into a new cluster is pending only until the former incarnations of every site are retired, which needs no ids. `HistoryScenarioTest.rejoinedSalvageKnowsWhichJobsAreLost` also passes with such retirements by name.

## Disks

- By the code, the first lookup of a prefix waits for no checkpoint, and writes one small row a day, so a full disk does not delay it.
- By the code, an interrupted replay of a spool loses nothing: its member gets a snapshot instead, which the manual now lists.
- A leadership does not return for balance during a transfer, because `LeaderBalancer.grantLeadership` refuses that.
- The cursors of `verify` or of a full sync cannot outlast `purged`, because the purge [waits for every obsolete file](bugs/purged-while-cursor-keeps-file.md), whoever reads it.
