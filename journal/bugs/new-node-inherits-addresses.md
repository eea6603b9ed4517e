# A new node inherited another machine's addresses

- **Found by** an independent tester of the operator's tools, in the code.
- **Symptom.** `node add` and `site add` wrote a `listen_host` that the new machine cannot bind. A new site also got the first site's `dial_overrides`.
- **Cause.** A new node's file was a copy of an existing one.
- **Fix.** It keeps `listen_host` only if that is a wildcard or the host is the same, and `dial_overrides` only within a site.
- **Cost.** None.
- **Test.** `NewNodeConfigTest`.
