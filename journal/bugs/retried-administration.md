# Retried drops were refused, and late node operations applied again

- **Found by** two independent testers, from the code; simulated sites reproduced each case.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The keyed retry of an applied drop of an index or table got 404 | It was checked against the catalog that it had changed | A refusal first asks whether an earlier attempt has written. | `DefinitionOrderTest.retryOfAppliedDropSucceeds` |
| A definition without a key was written after a pause of any length | Only keyed ones had a deadline | All have one. | `WriteTest.writeThatWaitedThroughLongPauseIsNeverProposed` |
| A delayed `node.add` undid a later drain or removal | The command line retried it without a key | The control group stores the hashes of the last 256 keyed node operations. | `AdminOperationTest.lateAttemptOfANodeOperationUndoesNoLaterOne` |

- **Not affected:** No later operation undoes `site.open` or the fence or retirement of an incarnation, and pins expire.
- **Cost:** A new command and 2 KiB of state in the control group, in format version 3.
