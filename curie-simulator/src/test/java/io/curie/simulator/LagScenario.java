package io.curie.simulator;

/**
 * Sites on unequal machines, as {@link LagOptions}. They are scale models, with fewer and costlier
 * writes than a real cluster. All sites write equally, so most of a site's merges are remote.
 */
enum LagScenario {
  /** The three replicas of a quarter of the partitions are 3 times slower. */
  THREE(Base.COSTLY + " slow=0,1,2 slowdown=3"),
  /** Two of those replicas are 4 times slower. */
  TWO(Base.COSTLY + " slow=0,1 slowdown=4"),
  /** Two are 3 times slower, and hold a key with half of the writes. */
  HOT("hotWrites=200 slow=0,1 slowdown=3"),
  /** Half of the nodes pause now and then. */
  STALLS(Base.COSTLY + " slow=0,1,2 slowdown=2 stalled=3,4,6,7,9,10"),
  /** The slow nodes cannot keep up with the writes. */
  SATURATED("seconds=15 settleSeconds=5 cost=20 storeMicros=750 slow=0,1,2 slowdown=3"),
  /** All nodes are equally busy, so that a change of epoch is slow. */
  BUSY("seconds=10 settleSeconds=3 cost=60 storeMicros=500"),
  /** Two logs of the same partitions take 200 ms for each operation. */
  DISK("seconds=10 settleSeconds=10 cost=20 slowDisk=0,1"),
  /** Some partitions lose their majority for 5 s. */
  GAP(Base.SMALL + " writes=1500 storeMicros=60 slow=0,1,2 slowdown=4 down=3,4 downSeconds=5"),
  /** The partition of a hot key loses its majority for 6 s, in one site. */
  SILENCE(
      Base.SMALL + " writes=500 hotWrites=500 storeMicros=60 faultySites=1 down=0,1 downSeconds=6"),
  /** A split of 20 s, on nodes that are half busy. */
  CUT(Base.SMALL + " seconds=45 writes=1000 storeMicros=150 cutSeconds=20"),
  /** One link of ten has half the bandwidth that its streams need. */
  LINK(
      "nodes=3 partitions=12 chunkBytes=65536 cost=4 storeMicros=20 writes=1000 printSeconds=2 seconds=40 linkKibibytes=190"),
  /** Two logs of the same partitions take a second for each operation. */
  SYNC(Base.SMALL + " faultySites=1 slowDisk=0,1 logDelayMillis=1000"),
  /** One site takes a bulk load, and another has slow nodes. */
  BULK(
      Base.SMALL
          + " chunkBytes=4096 storeMicros=500 slow=0,1,2 slowdown=3 faultySites=1 writes=50"
          + " bulks=2"),
  NODES40(Base.LARGE + " nodes=40 shards=3 partitions=120"),
  NODES100(Base.LARGE + " nodes=100 shards=2 partitions=200");

  private interface Base {
    String COSTLY = "cost=20 storeMicros=500";
    String SMALL = "sites=3 nodes=6 partitions=24 cost=8 chunkBytes=65536";
    String LARGE =
        "sites=2 chunkBytes=65536 cost=8 storeMicros=30 seconds=3 printSeconds=3 settleSeconds=1"
            + " gets=0 writes=2000";
  }

  private final String assignments;

  LagScenario(String assignments) {
    this.assignments = assignments;
  }

  /** Returns this scenario's options, with the {@code NAME=VALUE} pairs of {@code overrides}. */
  LagOptions createOptions(String overrides) {
    return new LagOptions(assignments + " " + overrides);
  }
}
