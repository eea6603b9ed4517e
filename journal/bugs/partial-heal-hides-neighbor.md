# A partial heal hid a neighbor's new writes

- **Found by** the developers; an independent tester measured 26 s on real processes.
- **Symptom:** if only one of two neighbors reached the other side again, the second saw none of the first's new writes during its own catch-up.
- **Cause:** the second could get the rows only from the first, which can pin them only once it has admitted them. Its later writes depend on that admission.
- **Fix:** the first site offers itself as a relay to the other two (`CatchUpRelays`), and waits up to 10 s for its neighbor to request a pin. The usual lockstep follows.
  Only `RelayNetwork` knows the route, so the checks for rollbacks run between the two ends as over any link. The relay ends 4 s after the last admission.
- **The end of the relay** looks like a new cut. So the first site admits no more than its neighbor has staged for another 4 s, and a coordinator asks another site for
  summaries after 0.6 s of silence instead of 2.
- **Not chosen:** forwarding only the rows needs its own comparison of branches. A permanent relay would send all of the source's writes twice over one link, and hide the cut.
- **Cost:** the working link carries both catch-ups, so the first site's heal takes up to twice as long. Meanwhile the cut link is shown as `up` and relayed. Two peer messages have a new field.
- **Chains:** a relay first had one hop, so the last of four sites in a chain still transferred after its neighbor. A shard now inserts its own relay into the route of a ping
  that it forwards, and a site in the middle reports the slower of its own and its other neighbor's rounds. On real processes, the longest of 286 delays in such a chain was 2.0 s.
  The first link carries every site's catch-up, and all wait for the last site.
- **Competing offers:** the first attempt at chains failed, because the source chose a relay that no longer reached the last site. A site now offers only the sites
  that it hears. A chosen relay also stays while it is offered, since a later offer may depend on the chooser; no test shows that race.
- **Tests:** `PartialHealTest`, `HealingTest.connectedSitesSeeEachOtherInAPartialHeal`.
