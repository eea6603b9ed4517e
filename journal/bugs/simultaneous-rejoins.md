# Simultaneous or repeated rejoins shared a transfer or their dots

- **Found by:** The developers and an independent tester, from the code. The simulator showed the shared transfer.
- **Symptom:** A second rejoin got the running transfer's id, and so would skip as many of its own rows as the first had sent. Rejoins in two sites both
  transferred under one salvage actor.
- **Cause:** A transfer was identified by its vector, which is the same for all rejoins of an incarnation. Nothing compared rejoins between sites.
- **Fix:** A rejoin's id includes the epoch of its base. It sends no row until every other site has admitted an epoch that lists it, and has then reported that it
  receives no rows and has the same salvage actors. Of two sites that list a rejoin, at least one therefore sees the other's. A base that lacks a salvage actor is refused.
- **Cost:** One more exchange between the sites. After an interrupted rejoin, the next waits for up to 60 s.
- **Test:** `RejoinTest.rejoinDoesNotContinueTheTransferOfAnother`, `rejoinsInTwoSitesExcludeEachOther`
