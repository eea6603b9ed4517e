# A rebuilt site answered `no_quorum` before its first sync

- **Found by** an independent tester.
- **Symptom.** All but the bootstrap token got `no_quorum`, "the node is not ready to check tokens", instead of `site_behind` and its advice.
- **Cause.** The site has no tokens yet, so these requests ended in the authentication, before the check for the first sync.
- **Fix.** A gateway whose layout awaits the first sync gives that refusal to each token that it cannot accept. The Java client reports each refused hello
  other than `unauthenticated` as `no_quorum`, now with that message.
- **Cost.** A caller without a valid token learns that the site awaits its first sync.
- **Test.** `GatewayTest.unknownTokenGetsSiteBehindBeforeTheFirstSync`.
