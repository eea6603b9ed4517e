# A catch-up flooded a slow link

- **Found by** an independent tester of heals.
- **Symptom:** with 256 partitions at 20 Mbit/s, a heal stood at 6% after 310 s, and had sent 723 MiB for 64 MiB of changes.
- **Cause:** each partition could have a whole chunk in flight, however small the window. Its chunks then arrived over 3 s apart. The receiver
  took that for a loss, started a new generation, and dropped the chunk that was on its way; each restart queued another.
- **Fix:** the receiver has no timeout. The source sends a `RowProbe` behind its unacknowledged chunks, on the same connection, so a probe that arrives
  without them proves a loss. `RowWindow` makes a shard's partitions queue for the window, and counts each one's last chunk until it is acknowledged.
- **Failed attempt:** probes first went to the node that had requested the rows. An independent tester killed it before its last acknowledgment. Its successor
  needed no rows and never asked, so those chunks filled the window for good. Probes now go to the present leader.
- **Not chosen:** accepting chunks of old generations. Their row counts may differ, and the repeats would still be sent.
- **Cost:** one small message a second for each partition with unacknowledged rows. The window stays at least four chunks, because its delay signal
  includes the receiver's staging time. The effect on fast links is unmeasured.
- **Tests:** `SlowLinkTest`, the tests of catch-ups.
