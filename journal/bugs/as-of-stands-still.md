# `as_of` stood still although writes arrived

An independent tester of the [earlier fixes](as-of-of-late-epochs.md) suspected both cases from the code. The simulator reproduced them.

| Symptom and cause | Fix | Test in `AsOfTest` |
| --- | --- | --- |
| While any site was down, a new or rebuilt site had no time for its healthy peers. It had to hear from every site that no earlier incarnation of the peer had more writes. | Sites pass on the actors for which that is established, and a site adopts one once it has all that the sender has of its predecessors. | `rebuiltSiteHasTheTimeOfItsPeerWhileAThirdSiteIsDown` |
| A relay with a fast clock subtracted its lead from third sites' times too, which were not by its clock. | A coordinator also keeps each time by its monotonic clock, and converts that to the recipient's. The earlier of the two times counts. | `fastClockOfARelayDoesNotMoveTheTime` |

**Cost:** two more lists in the coordinators' updates.
