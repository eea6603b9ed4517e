# `Curie-After` got `no_quorum` in a healthy site

- **Found by** the simulator: seeds 20044 and 20291 at 2bdaafff.
- **Causes:** the comparison of coordinator terms can take a second, but shared the 3 s of the wait for the epochs. A node that was started but not yet added got no
  announcements, and so no terms at all.
- **Fix:** the comparison gets at least 1.5 s. A shard that answers such a node's request for the layout also sends its terms.
- **Cost:** a request can wait 4.5 s. One new peer message.
- **Tests:** `WriteTest.afterWaitsForTheTermsOfAnEpochThatArrivesJustInTime`, `MembershipTest.nodeThatIsNotAddedYetServesARequestWithAVersion`.
