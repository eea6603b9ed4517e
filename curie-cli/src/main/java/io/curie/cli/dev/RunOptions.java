package io.curie.cli.dev;

import java.util.List;

/**
 * The settings of a local cluster that may differ from one start to the next.
 *
 * @param linkMbit bandwidth of each site pair in each direction, in Mbit/s
 * @param heapMebibytes the maximum heap of each node
 * @param cacheMebibytes the cache budget of each node
 * @param jvmOptions extra options for the nodes; they override the default ones
 */
public record RunOptions(
    double roundTripMillis,
    double linkMbit,
    int heapMebibytes,
    int cacheMebibytes,
    List<String> jvmOptions) {
  public static final RunOptions DEFAULT = new RunOptions(80, 1000, 1024, 256, List.of());

  /** For short runs with little data: a small memory footprint and no optimizing compiler. */
  public static final RunOptions SMALL =
      new RunOptions(80, 1000, 256, 32, List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));

  public RunOptions {
    if (!(roundTripMillis >= 0 && Double.isFinite(roundTripMillis))) {
      throw new IllegalArgumentException(
          "round-trip-ms is " + roundTripMillis + "; the minimum is 0");
    }
    if (!(linkMbit > 0 && Double.isFinite(linkMbit))) {
      throw new IllegalArgumentException("link-mbit is " + linkMbit + "; it must be positive");
    }
    ClusterShape.checkMinimum("heap-mib", heapMebibytes, 128);
    ClusterShape.checkMinimum("cache-mib", cacheMebibytes, 16);
    jvmOptions = List.copyOf(jvmOptions);
  }
}
