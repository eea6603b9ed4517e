# A partial heal hides a neighbor's new writes (open)

- **Found by** the developers; an independent tester measured 26 s on real processes.
- **Symptom:** if only one of two neighbors reaches the other side again, the second sees none of the first's new writes during its own catch-up.
- **Cause:** the second can get the rows only from the first, which can pin them only once it has admitted them. Its later writes depend on that admission.
- **Designs**, neither built:
  - Delaying the admission cannot help, since the second site's transfer starts after it.
  - The first site could relay all messages between the other two during its catch-up, so that both neighbors transfer in lockstep. Relays would then name senders of
    other sites, and a cut link would appear to be up, also to the retirement of a site.
- **Test:** `HealingTest.connectedSitesSeeEachOtherInAPartialHeal`, which is expected to fail.
