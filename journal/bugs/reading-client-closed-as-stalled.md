# A client that was reading a large response was closed as stalled

- **Found by** reading the code after `LargeRequestsTest` had lost a connection in three runs of the suite. Those runs did not log the reason, so that cause is inferred.
- **Symptom.** While a shard's response budget was full, a response that took over a second to send was cut off.
- **Cause.** Only a completed write counted as progress, and the second also passed while the shard itself was stalled.
- **Fix.** Each byte that the kernel takes is progress. A connection is closed after 8 checks without any, 250 ms apart; a stall of the shard counts as one.
- **Second fix.** A tester of that fix found readers of 250 KB/s still closed, since the kernel took megabytes at a time, and two slow readers refusing everyone's
  responses of over 16 KiB. The kernel now holds at most 128 KiB of unsent data, and there is a reserve.
  A limit of 1 MiB per connection in it still refused pages of records, as another tester showed. A connection may now take a third of what is left of the reserve.
- **Cost.** Up to twice the budget in direct memory. Unread responses hold the budget for about 2 s, instead of 1 to 2 s. A slow reader holds its share until it is done, or until the idle timeout.
- **Test.** `ConnectionLimitsTest`.
