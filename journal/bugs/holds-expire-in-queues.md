# Multi-gets of a changing key got `no_quorum` in a healthy site

- **Found by** independent testers of the render queue and of the call windows, before their release.
- **Symptom.** 90 clients read 1,000 records each, of which one kept changing. 31 of 937 multi-gets failed after 8 s, and none in 0.3.0.
- **Cause.** A hold lasts 400 ms, and its multi-get sends one small read per partition. Each of them took turns with whole large reads, and could wait in a call window too. An expired hold's read was still rendered.
- **Fix.** Held reads use no call window, and are rendered first, unless their hold has ended. A multi-get that misses its deadline gets `overloaded` unless a partition is known to lack a majority.
- **Result.** None of 832 multi-gets failed, but the longest took 7.8 s.
- **Cost.** Other reads wait for the held ones. In a model whose iterations took a large part of the 400 ms, and whose multi-gets all held a key, more of them failed than before in four of seven settings, and fewer in one.
- **Not fixed here.** Holds still expired on very slow nodes, which needed [another fix](changing-keys-starve-multi-get.md). The reads of one hold must also share an epoch, which is less likely if they take several iterations.
- **Tests.** `MultiGetTest.holdsDoNotExpireBehindLargeReads`, `expiredHoldsInAHealthySiteCauseNoErrorButOverloaded` and `CongestionTest.heldReadDoesNotWaitBehindOtherReads`.
