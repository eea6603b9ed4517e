# Reproducing the bugs that were only suspected

## Problem

Reviews of 0.2.0 left several losses and wrong answers that were suspected from the code, or seen once. Each got a test.

## Results

| Suspicion | Finding | Decision | Test |
| --- | --- | --- | --- |
| `site retire` refuses a salvaged site whose former incarnation is retired | Reproduced on real processes. The stopped nodes still gave a status, so the command took them for [a site rebuilt behind a cut](bugs/retire-stops-restored-site.md). | The status says `salvaged`, and the command accepts that. Accepting `no_coordinator` would have retired a healthy site during a failover. | `RecoveryTest.salvagedSiteCanBeRetiredAfterItsFormerIncarnation` |
| Nothing tells which of two estimates is newer | They were sorted by node id. None is merged, but an operator could copy the older one. | They are sorted by the end of their logs. The latest may still lack a write in a gap of its own. | `SalvageSourcesTest` |
| A site in its first sync trusts a backup's closed incarnations | Reproduced in the simulator, after both sides of a split had retired each other. | The restore [must ask the other sites](unchecked-restores.md). | `InterruptedFirstSyncTest` |
| A count was 0 after a get had shown a rejoined record | Reproduced on 2 x 7 simulated nodes: counts were 0 for 439 to 499 ms after the first get, in four seeds. | [Fixed](bugs/shared-count-misses-catch-up.md) later. | `RejoinedCountTest` |
| Sites keep selecting each other as relays | Not reproduced. In eight seeds, a link to the source failed 0 to 4 s into the catch-ups of four sites, and all had its records 40 s later. | No change. A site offers to relay only while its own link is live, and a route is used only after it has answered a ping. | `PartialHealTest.sitesOfARingConvergeIfALinkFailsDuringTheirCatchUps` |
| The CSV title `Phone: Number` declares a type | The parser stripped the space and ignored the letter case. | A space after the colon makes the title plain text. Requiring lower case instead would still misread `phone: number`. | `PlainTextCellsTest` |
| The cell `'+44 1` loses its apostrophe | The reader removed an export's escape from every file. | It does so only in exports and files of rejected rows. | `PlainTextCellsTest` |
| `curie changes --cursor ''` starts over | HTTP treats an empty parameter as absent, so a script's unset variable repeated the whole feed. | The command refuses it. HTTP is unchanged, because a paging loop may start with an empty cursor. | `CommandsTest` |
