# Timeouts repeated or discarded slow transfers, and one wait had none

Independent testers of the [flow control's fixes](catch-up-floods-link.md) suspected each from the code. The simulator reproduced them.

| Symptom and cause | Fix | Test |
| --- | --- | --- |
| A snapshot's sender repeated its whole window every 0.5 s while the receiver was slow. | It sends a probe behind the chunks, and repeats them only if that overtakes one. | `SnapshotTransferTest.slowReceiverIsSentEachChunkOnce` |
| A large message stopped counting against the limit of 3 MiB after 5 s, so a slow link's queue had no bound. | Only a message whose subscription or transfer has ended times out. | `SlowLinkTest.largeDeltasInFlightStayBoundedHoweverLongTheyTake` |
| A source that started no epoch for 10 s was given up, with all staged rows, while its rows still arrived. | It must also have sent no rows for 5 s. | `CatchUpSourceTest.sourceWhoseEpochsHaveStoppedIsKeptWhileItsRowsArrive` |
| A receiver whose epochs had stopped held its source's pin for good, which delays purges there. | The pin is released after 3 minutes, like that of a silent receiver. | `CatchUpSourceTest.sourceReleasesThePinOfAReceiverWhoseEpochsHaveStopped` |

- **Cost:** two new peer messages. A lost snapshot chunk is repeated one round trip later.
- **Unchanged:** a receiving partition without a majority still holds its sender's window. Its site admits nothing meanwhile, and other sites have their own windows.
  A source that sends nothing is still given up for a site that lacks its rows, because a site receives one catch-up at a time.
