package io.curie.cli.bench;

import io.curie.bench.measure.CostMeter;
import io.curie.cli.dev.DevCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that break a benchmark's server CPU time down. */
public final class CostOptions {
  @Option(
      names = "--counts",
      description = "Report allocation, messages, syncs and other counts per operation.")
  private boolean reportsCounts;

  @Option(
      names = "--profiler",
      paramLabel = "FILE",
      description = "libasyncProfiler.so. Also report CPU time and allocation by stage.")
  private @Nullable Path profilerLibrary;

  /**
   * Throws {@link IllegalArgumentException} if the cluster in {@code directory} cannot be profiled.
   */
  CostMeter createMeter(Path directory, NodeMetrics metrics) {
    if (profilerLibrary == null) {
      return reportsCounts ? new NodeCostMeter(directory, metrics, null) : CostMeter.NONE;
    }
    if (!Files.isRegularFile(profilerLibrary)) {
      throw new IllegalArgumentException("--profiler is not a file: " + profilerLibrary);
    }
    if (!DevCluster.exists(directory)) {
      throw new IllegalArgumentException("--profiler needs a cluster of `curie dev up`");
    }
    return new NodeCostMeter(
        directory, metrics, new NodeProfiler(profilerLibrary, directory.resolve("profiles")));
  }
}
