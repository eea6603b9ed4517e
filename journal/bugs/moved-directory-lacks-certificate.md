# A restored copy of the cluster's directory could not connect

- **Found by:** An independent tester of the operator's tools, from the code.
- **Symptom:** The commands looked for `ca.pem` at its former path.
- **Cause:** `cluster.json` has an absolute path.
- **Fix:** If that file is missing, the one of the same name beside `cluster.json` is used.
- **Cost:** None.
- **Test:** `ClusterFileTest.movedDirectoryFindsItsCertificate`
