# A failed `node add` left its node registered

- **Found by:** An independent tester of the operator's tools, from the code.
- **Symptom:** The command failed when it could not write the node's files, but the site listed the node. `node replace` had also started its drain.
- **Cause:** It registered the node first.
- **Fix:** It writes and validates the files first, and keeps `curie.yaml` only once the node is registered.
- **Cost:** None.
- **Test:** `NodeCommandsTest`
