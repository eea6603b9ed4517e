package io.curie.control.coordinator;

import io.curie.control.api.CatchUp;
import io.curie.control.api.PartitionProgress;
import io.curie.runtime.Address;
import io.curie.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes the partitions' progress in a catch-up to its forecast, and to the shards' weights. */
final class CatchUpMonitor {
  private static final long BACKLOG_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Environment environment;
  private final ProgressTable progress;
  private final NodeTracker nodes;
  private final WeightController weights;
  private final StagingRates stagingRates = new StagingRates();
  private final Map<Address, Long> backlogEndNanos = new HashMap<>();
  private @Nullable CatchUpForecast forecast;

  CatchUpMonitor(
      Environment environment,
      ProgressTable progress,
      NodeTracker nodes,
      WeightController weights) {
    this.environment = environment;
    this.progress = progress;
    this.nodes = nodes;
    this.weights = weights;
  }

  /** To be called once per {@link WeightController#ROUND}, with the listed catch-up. */
  void recordRound(@Nullable CatchUp catchUp) {
    if (catchUp == null || catchUp.isAdmitted()) {
      weights.endSlowStaging();
    }
    if (catchUp == null) {
      forecast = null;
      backlogEndNanos.clear();
      return;
    }
    long nowNanos = environment.clock().getMonotonicNanos();
    if (forecast == null || forecast.getCatchUpId() != catchUp.id()) {
      forecast =
          new CatchUpForecast(catchUp.id(), environment.cluster().partitionCount(), nowNanos);
    }
    List<PartitionProgress> reports = progress.listCurrent();
    forecast.recordProgress(catchUp, reports, nodes::getLeaderNode, nowNanos);
    weights.recordCatchUp();
    if (!catchUp.isAdmitted()) {
      stagingRates
          .findSlowShards(catchUp, reports, this::getLeader)
          .forEach(
              (shard, ratio) -> {
                // Without a backlog, the shard waits for the link or for its sources.
                if (nowNanos < backlogEndNanos.getOrDefault(shard, Long.MIN_VALUE)) {
                  weights.recordSlowStaging(shard, ratio);
                }
              });
    }
  }

  /** Records a {@link CoordinatorMessage.StagingBacklog} of {@code shard}. */
  void recordBacklog(Address shard) {
    backlogEndNanos.put(shard, environment.clock().getMonotonicNanos() + BACKLOG_TIMEOUT_NANOS);
  }

  CatchUpForecast.Estimate getEstimate() {
    return forecast == null ? CatchUpForecast.Estimate.NONE : forecast.getEstimate();
  }

  private Address getLeader(int partition) {
    return new Address(
        environment.address().site(),
        nodes.getLeaderNode(partition),
        environment.cluster().getShardIndex(partition));
  }
}
