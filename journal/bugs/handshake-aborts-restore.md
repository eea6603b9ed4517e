# One failed TLS handshake aborted a restore

- **Found by** an independent tester of the backups, in the code.
- **Symptom:** a node of another site with a bad certificate ended `backup restore` with no advice, although the other nodes could have answered.
- **Cause:** the command's client gave up at the first failed handshake, and the restore tolerated only HTTP and connection errors.
- **Fix:** every command tries the site's other nodes. If all fail, the restore treats that like a refused token: it continues if the restored site's link to that site is up.
- **Cost:** none.
- **Test:** `SiteRestoreTest`.
