# A copied configuration enabled the bootstrap token again

- **Found by** an independent tester of security, from the code.
- **Symptom.** After `admin_token_sha256` was removed only on the nodes, deploying the files of `curie rotate secret` made the token valid again.
- **Cause.** The files in the cluster's directory still had the hash, and a node did not remember that it had run without it.
- **Fix.** A start without the hash leaves a marker in the data directory. With it, the node refuses a configuration that has a hash, and names both ways out.
  An earlier attempt only printed a reminder.
- **Cost.** Enabling the token again takes one more step. A wiped or new node has no marker, and follows its configuration.
- **Test.** `DataDirectoryTest.copiedConfigurationDoesNotEnableTheBootstrapTokenAgain`.
