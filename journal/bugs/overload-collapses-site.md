# An overloaded site stopped serving, and failed another site's requests

- **Found by** the runs of [5 x 40 nodes](../five-sites-of-40.md). It was [reproduced in the simulator](../overload-of-simulated-sites.md), on machines about ten times slower than those.
- **Symptom.** 12 nodes that could serve about 2,300 requests a second were offered 6,000. After 14 s they served 26 a second, and most admitted requests ended with `outcome_unknown`.
- **Causes.**
  1. Nothing bounded the calls that all gateways ran on one shard. The batches of its loop grew to 300 ms and more, first on the coordinator's node and on the replicas of a hot key.
     Peers then suspected it and repeated their calls, lookups scattered, barriers timed out and leaders were deposed, all of which added work.
  2. `LoadShedder` took fewer than 32 successes in 200 ms for health, so it raised its limit as the throughput fell.
  3. Late epochs made each shard probe each node, and late pings made it look for relays. At 24 nodes these were half of all messages.
  4. The other site moved the lagging site's backlog to its change index in one step, with a write for each delta of the hot key. Those steps took 0.7 s, and deposed its leaders.
- **Fix.**
  1. A shard is congested while most of its time goes to batches of over 50 ms. It tells its callers, which shrink a `CallWindow` for each kind of call, as they do if they are congested themselves.
     Further calls wait at the gateway for up to 2 s, and then get `overloaded`. Raft, epochs, polls of the term directory and the steps of a started batch never wait.
  2. While many requests are in flight and all successes are late, the interval lasts until it has 32 samples.
  3. A congested shard probes the nodes once a second, and pings only silent peers.
  4. The change index writes one row for each key of a step.
- **Failed attempts.** A limit on each gateway's requests by its own loop left the idle gateways free to flood the busy shards: the site fell to 440 a second with a hot key, and to 0 with 24 nodes.
  Windows that started at batches of 100 ms and opened after 2 s oscillated, between 1,100 and 1,800 a second. Without the third fix, 24 nodes served 1,200 to 1,900 instead of 2,200 to 2,500.
- **Cost.** The 12 nodes now serve about 1,650 a second; the refusals take a fifth of their CPU. Admitted requests have a p99 of 4 to 5 s. A congested shard notices a lost majority or a slow link later.
  The windows last for up to 4 s after the congestion. There is one new message, `Congested`.
- **Not shown.** No site of 40 separate machines has run with this fix.
- **Tests.** `OverloadCollapseTest`, `CongestionTest`, `LoadShedderTest.fewLateSuccessesDoNotRaiseTheLimit` and `ChangeIndexScanTest.backlogOfAHotKeyWritesOneRow`.
