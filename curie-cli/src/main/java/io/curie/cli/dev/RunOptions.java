package io.curie.cli.dev;

import com.sun.management.OperatingSystemMXBean;
import io.curie.server.NodeConfig;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a local cluster that may differ from one start to the next.
 *
 * @param linkMbit bandwidth of each site pair in each direction, in Mbit/s
 * @param heapMebibytes the maximum heap of each node
 * @param cacheMebibytes the cache budget of each node
 * @param backlogTimeoutSeconds the length of a split from which its heal can be a catch-up, or null
 *     for the nodes' default
 * @param jvmOptions extra options for the nodes; they override the default ones
 */
public record RunOptions(
    double roundTripMillis,
    double linkMbit,
    int heapMebibytes,
    int cacheMebibytes,
    @Nullable Integer backlogTimeoutSeconds,
    List<String> jvmOptions) {
  /**
   * For short runs with little data: little memory, no optimizing compiler, and early catch-ups.
   */
  public static final RunOptions SMALL =
      new RunOptions(
          80,
          1000,
          256,
          32,
          NodeConfig.MIN_BACKLOG_TIMEOUT_SECONDS,
          List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));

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
    if (backlogTimeoutSeconds != null) {
      ClusterShape.checkMinimum(
          "backlog-timeout-s", backlogTimeoutSeconds, NodeConfig.MIN_BACKLOG_TIMEOUT_SECONDS);
    }
    jvmOptions = List.copyOf(jvmOptions);
  }

  /**
   * Returns the default options for {@code shape} on this machine. A loaded node occupies up to
   * twice its heap, so the heaps together get at most a third of the memory.
   */
  public static RunOptions getDefault(ClusterShape shape) {
    long memoryMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long shareMebibytes = memoryMebibytes / 3 / shape.siteCount() / shape.nodeCount();
    int heapMebibytes = Math.clamp(shareMebibytes, SMALL.heapMebibytes, 1024);
    return new RunOptions(
        SMALL.roundTripMillis, SMALL.linkMbit, heapMebibytes, heapMebibytes / 4, null, List.of());
  }
}
