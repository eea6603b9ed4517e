# The playbooks stopped nodes that could not start again

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom.** A mistyped setting left a site stopped. A cluster from before 0.3.0 had no inventory to run them with.
- **Cause.** Only a start read `curie.yaml`, and only `init` and node changes wrote `inventory.json`.
- **Fix.** Before they copy or stop anything, the playbooks run `curie server --check` on each file. `curie site inventory` writes the inventory.
- **Cost.** One JVM start for each host. The check opens no certificate, because its path may exist only on the node.
- **Test.** `bin/test-ansible`, `OfflineCommandsTest.serverCheckNamesAnInvalidSettingAndStartsNothing`, `inventoryIsWrittenForTheDirectoryOfAnEarlierRelease`.
