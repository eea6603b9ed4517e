# A silent node hid an unreachable one from a salvage

- **Found by** an independent tester of the backups, in the code.
- **Symptom.** With one silent node in the layout and one unreachable URL outside it, the salvage named only the first as a loss.
- **Cause.** It compared the two counts.
- **Fix.** `salvage.stop` returns the client endpoints of the silent nodes. Any other URL that fails is the loss `unreachable-nodes`.
- **Cost.** A failed `--url` that names a silent node differently adds that loss.
- **Test.** `BackupWriterTest.silentNodeHidesNoOtherUnreachableOne`.
