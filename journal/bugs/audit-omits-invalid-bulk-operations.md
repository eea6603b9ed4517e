# The audit log omitted invalid operations of a bulk

- **Found by** an independent tester of the clients.
- **Symptoms:** An HTTP bulk got 207, but its event said `ok` and lacked those keys.
- **Cause:** They were removed before the gateway.
- **Fix:** The gateway gets their keys, and records `partial`.
- **Cost:** None known.
- **Test:** `ServerTest.auditsInvalidOperationsOfABulk`.
