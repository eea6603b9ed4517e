# An interrupted `node remove` could not be repeated

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The repetition exited with 3, and `cluster.json` kept the node.
- **Cause:** The command first drains the node, which the site no longer had.
- **Fix:** It goes on if `cluster.json` still lists the node.
- **Cost:** None.
- **Test:** `NodeCommandsTest`
