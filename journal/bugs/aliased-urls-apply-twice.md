# A repeated command applied twice with aliases of two sites

- **Found by** an independent tester of the clients.
- **Symptoms:** A command with `--idempotency-key` counted twice if another of its two URLs was down in each run.
- **Cause:** An unreachable URL passed the check if the URLs were aliases of the nodes' endpoints.
- **Fix:** Such a command is refused if a URL is unreachable and no node lists it as an endpoint.
- **Cost:** With aliases and one node down, the user must leave that URL out.
- **Test:** `OfflineCommandsTest.writeWithOwnKeyStaysInOneSite`, whose third case had expected the unsafe write.
