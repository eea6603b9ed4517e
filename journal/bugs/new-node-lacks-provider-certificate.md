# A new node's directory lacked the provider's certificate

- **Found by** an independent tester of the operator's tools.
- **Symptom.** After `curie provider --provider-ca-file`, a node from `node add` exited with 2 on its machine.
- **Cause.** Its `curie.yaml` copied another node's setting, with an absolute path on the operator's machine.
- **Fix.** Each new node of `node add` or `site add` gets its own copy of the file.
- **Test.** `NodeConfigTest.addedNodeHasItsOwnCopyOfTheProvidersCertificate`.
