package io.curie.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.curie.runtime.Tuning;
import io.curie.runtime.Worker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The parameters of a {@link LagRun}: {@code NAME=VALUE} pairs that replace the defaults. */
final class LagOptions {
  /**
   * A shard has the leaders and the writes of one in a cluster of 5 x 40 nodes with 3 shards, at
   * 90,000 writes a second. {@code cost} multiplies all costs but that of a store write.
   */
  private static final String CLUSTER =
      "seed=1 sites=5 nodes=12 shards=1 partitions=48 chunkBytes=4096 cost=40 storeMicros=100";

  /**
   * Rates are per site and second. {@code hotWrites} go to one key, and bulks are {@code paced}.
   */
  private static final String LOAD =
      "keys=1000 writes=200 gets=50 pages=10 hotWrites=0 bulks=0 paced=1 settleSeconds=0"
          + " seconds=20 printSeconds=5";

  /**
   * The lists have node ids in each of the first {@code faultySites} sites. A stalled node pauses
   * for 100 ms to {@code maxStallMillis}, on average once per {@code stallIntervalMillis}. A cut
   * separates the first two sites from the others. {@code linkKibibytes} per second pass in each
   * direction between the last two sites.
   */
  private static final String FAULTS =
      "faultySites=5 slow= slowdown=4 stalled= stallIntervalMillis=5000 maxStallMillis=2000 down="
          + " downSeconds=0 slowDisk= logDelayMillis=200 cutSeconds=0 megabits=0 linkKibibytes=0";

  private final Map<String, String> valuesByName = new HashMap<>();

  LagOptions(String assignments) {
    valuesByName.putAll(parseAssignments(String.join(" ", CLUSTER, LOAD, FAULTS)));
    parseAssignments(assignments)
        .forEach(
            (name, value) ->
                checkArgument(valuesByName.put(name, value) != null, "unknown option %s", name));
  }

  private static Map<String, String> parseAssignments(String assignments) {
    Map<String, String> parsed = new HashMap<>();
    for (String assignment : Splitter.on(' ').omitEmptyStrings().split(assignments)) {
      List<String> parts = Splitter.on('=').splitToList(assignment);
      checkArgument(parts.size() == 2, "expected NAME=VALUE, but got %s", assignment);
      parsed.put(parts.getFirst(), parts.getLast());
    }
    return parsed;
  }

  int getInt(String name) {
    return Integer.parseInt(valuesByName.get(name));
  }

  List<Integer> listInts(String name) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(valuesByName.get(name))
        .map(Integer::parseInt)
        .toList();
  }

  ClusterSettings createSettings() {
    long cost = getInt("cost");
    return new ClusterSettings(
        getInt("sites"),
        getInt("nodes"),
        getInt("partitions"),
        getInt("shards"),
        createTuning(getInt("chunkBytes")),
        /* localDelayNanos= */ 700_000,
        /* remoteDelayNanos= */ 40_000_000,
        /* syncNanos= */ 1_500_000,
        new CostModel(3000 * cost, 1000 * cost, 1000L * getInt("storeMicros"), 0, 25_000 * cost),
        /* hasUncachedData= */ false,
        Worker.LARGE_INPUT_BYTES);
  }

  /** Scales the bounds in bytes with {@code chunkBytes}, as a scenario scales the writes. */
  private static Tuning createTuning(int chunkBytes) {
    Tuning base = Tuning.DEFAULT;
    return new Tuning(
            base.checkpointBytes(),
            base.retainedLogBytes(),
            base.backlogBytes() * chunkBytes / base.chunkBytes(),
            base.changeIndexKeyCount(),
            base.changeFeedBytes(),
            chunkBytes,
            base.retainedEpochCount(),
            base.heapBytes(),
            base.scrubPeriod())
        .withBacklogTimeout(base.backlogTimeout());
  }
}
