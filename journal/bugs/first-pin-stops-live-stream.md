# A catch-up stopped the stream of a connected site

- **Found by** an independent tester of the replication, from the code, and reproduced in the simulator.
- **Symptom.** A stream stalled for 1.5 s as a catch-up from a third site began. Its writes were then invisible for 14.7 s, until the admission.
- **Cause.** Every stream continues only after the first pin, which had deltas of that site that the receiver lacked.
- **Fix.** The coordinator lists the first pin once the streams of its in-sync sites have reached it.
- **Limit.** It waits for 4 s at most, because a longer stall may need the catch-up itself.
- **Test.** `ConnectedSitesTest.shortStallOfALiveStreamDoesNotLastForAWholeTransfer`.
