# A source with a partition without a majority blocked another site's heal

- **Found by** an independent tester of the core.
- **Symptom:** a catch-up stood at 50% while two of its source's five nodes were down, although a third site had all data.
- **Cause:** a receiver gave up its source only if that site's coordinator was silent. A request for a first pin could wait in the same way.
- **Fix:** a site whose epoch has not changed for 10 s is no source. Another one continues from the staged rows, or supplies what it has of the stopped site's data.
- **Not chosen:** a timeout on the rows, which would also end transfers that are only slow.
- **Cost:** if the other site does not cover the pin, the staged rows are discarded, as after a cut of the source.
- **Tests:** `CatchUpSourceTest`, the two with stopped epochs.
