# The disabled bootstrap token was valid again on an empty disk

- **Found by** an independent tester of suspected bugs.
- **Symptom:** a node with a new disk and its earlier configuration served records to the disabled token, and let it create an `admin` token.
- **Cause:** only a file in the node's own data directory remembered the disabling.
- **Fix:** each node that refuses the token has a record in the catalog, and two records disable it in the whole site. Until a shard has read the catalog since its start, the token works only for the status and a salvage. The records name the incarnation: with the site's index, a restore would have disabled the token that it needs to enable the others. A second file tells the operator's deletion of the marker from an empty disk.
- **Cost:** a site can no longer keep the token on some nodes by their configuration alone.
- **Test:** `BootstrapTokenTest`.
