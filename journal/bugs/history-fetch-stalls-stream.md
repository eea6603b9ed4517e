# After a heal, the fetch of the history stopped the live stream

- **Found by** an independent tester of the core, with 128 partitions on a link of 20 Mbit/s.
- **Symptom.** New writes reached the other site only once the whole history had arrived, after 28 s or more.
- **Cause.** Each partition had a reply of up to 256 KiB in flight, on the connection of the deltas and seals. A pause after each reply bounded nothing.
- **Fix.** The receiving shard gives its requests to one site a `RowWindow`, whose target delay is below that of the streams. A request names its size, from 4 to 64 KiB. The pause is gone.
- **Failed attempts.** None.
- **Cost.** One partition fetches at most 64 KiB per round trip, instead of 256 KiB.
- **Test.** `HistoryPacingTest.historyOfACatchUpDoesNotStopTheStream`.
