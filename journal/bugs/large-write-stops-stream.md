# One large write stopped a stream

- **Found by** an independent tester of heals.
- **Symptom:** after one write of 4 MB on a link of 20 Mbit/s, no later write of that site arrived. The delta was sent again every 5 s.
- **Cause:** statuses waited behind the delta on its connection. After 700 ms the receiver dropped its subscription, and then ignored the delta.
  Many smaller deltas of different partitions had the same effect.
- **Fix:** batches use the bulk connection, so statuses and the coordinators' updates never wait behind them. A batch that arrives after
  the link's timeout renews the subscription and is staged.
- **Not chosen:** counting the bytes of a partial frame as a sign of life, which does not help against many complete frames.
- **Cost:** two shards that stream keep a second connection open. Between a catch-up's source and receiver, deltas wait behind the rows in flight.
  The effect on speed is unmeasured.
- **Test:** `SlowLinkTest.deltasThatOutlastTheLinkTimeoutAreSentOnce`.
