package io.curie.bench.run;

import io.curie.bench.driver.Driver;
import io.curie.bench.measure.CostMeter;
import io.curie.bench.measure.CpuMeter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster under test.
 *
 * @param trafficDriver carries the measured reads, writes, queries and counts
 * @param setupDriver carries definitions, bulks, scans and visibility probes
 * @param faultInjector null if the cluster's links and nodes cannot be controlled
 * @param dataDirectories those of the nodes on this machine
 */
public record Testbed(
    int siteCount,
    Driver trafficDriver,
    Driver setupDriver,
    CpuMeter cpuMeter,
    CostMeter costMeter,
    MetricReader metrics,
    NodeSampler nodeSampler,
    ReplicaVerifier verifier,
    @Nullable FaultInjector faultInjector,
    List<Path> dataDirectories) {
  /** Reads the nodes' Prometheus metrics. */
  public interface MetricReader {
    /** Returns the value of {@code series} on each node that reports it, by a stable name. */
    Map<String, Double> readSeries(String series);
  }

  /** The metrics of one node at {@code nanos}, by name and labels; none if it is down. */
  public record NodeSample(int site, int node, long nanos, Map<String, Double> values) {}

  /** Reads all metrics of all nodes, which are always in the same order. */
  public interface NodeSampler {
    List<NodeSample> sampleNodes();
  }

  /** Compares the records of all sites with each other, and each index with a full scan. */
  public interface ReplicaVerifier {
    /** Returns a description of each difference in {@code table}. */
    List<String> findDifferences(String table) throws IOException;
  }
}
