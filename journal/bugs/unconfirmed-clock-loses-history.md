# A slow clock lost history before its node knew the site's time

- **Found by:** an independent tester of the reverts. A design review found the queued announcements.
- **Symptom:** Two of three nodes started, and one clock was 40 days slow. Its writes had entries that were already expired. A fast clock hid all entries from reads. The same held for about a second after any start. After a pause of over a minute, a node also took the time of its queued announcements for the present.
- **Cause:** Without a majority of clocks, a node used only its own. And each announcement counted as fresh.
- **Fix:** Each reply of the epoch register carries its member's time, and a leader reads that register before its first write. Until it knows the site's time, it adds the days by which its stamp precedes the latest of those clocks to the entry's retention, and reads hide only what has expired by the earliest. An announcement that is over a minute early counts only once others have kept pace with it for 2 s.
- **Rejected:** Holding writes until the time is known would stop a site with two nodes. Stamping them with the later clock would spread a fast clock to the values of all partitions.
- **Cost:** A register reply has 6 more bytes. Such an entry still shows its node's wrong time, and if the other clock was the wrong one, it is kept that much longer. A fast clock is corrected 2 s later.
- **Tests:** `HistoryLifetimeTest.wrongClockLosesNoHistoryIfOnlyTwoNodesStart`, `wrongClockLosesAndHidesNoBatchIfOnlyTwoNodesStart`, `SiteClockTest.ignoresAnnouncementsThatWereQueuedDuringAPause`.
