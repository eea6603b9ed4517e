# One slow link inside a site failed writes

- **Found by** an independent tester of the core. Another had suspected the two further faults below.
- **Symptom.** With 400 ms of delay each way between two nodes, a third of their writes got `outcome_unknown`, although a cut of that link failed none.
- **Cause.** Calls time out after 400 ms of silence, but any late message counted as a working link, so nothing was relayed.
- **Fix.** Shards of a site ping the peers that they use every 2 s. A link with a round trip of over 250 ms yields to a relay that is faster than that.
- **Also fixed.** A second process of a node reached peers that refused it through a relay; relayed messages now name their process, and are dropped while another one
  answers directly. Relays were tried one per second; the first four attempts now cover all nodes of a site.
- **Cost.** Two small messages per pair of communicating shards, direction and 2 s, and 8 bytes per relayed message. Not timed.
- **Tests.** `PartialCutTest.slowLinkInsideASite`, `secondProcessOfANodeIsNotHeardThroughARelay` and `findsTheOnlyRelayOfALargeSiteQuickly`.
