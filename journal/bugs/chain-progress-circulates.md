# After a change of relay, the receivers of a catch-up waited 60 s for each other

- **Found by** an independent tester of replication, with five sites.
- **Symptom.** All receivers had staged all rows, and admitted them only after the lockstep's timeout.
- **Cause.** A relay reported the minimum of its own progress and its neighbor's report, which was such a minimum too. After the change the relays formed a cycle, in which an old round circulated.
- **Fix.** A site reports only its own progress as such. It passes on that of other sites by site, with a hop count. The recipient takes the nearest entry of each site, and an entry ends after as many hops as the longest path has.
- **Failed attempts.** A scenario that changed the relay without an outage in between did not form the cycle. It takes 300 to 600 ms.
- **Cost.** A `PeerUpdate` has a few more bytes in a chain.
- **Test.** `ConnectedSitesTest.receiversDoNotWaitForEachOtherAfterAChangeOfRelay`.
