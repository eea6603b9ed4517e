package io.curie.simulator;

import io.curie.control.api.PartitionProgress;
import io.curie.control.coordinator.CoordinatorMessage.ShardReport;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.StreamMessage.Status;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that no leader announces an epoch as sealed while it lacks a delta of that epoch, and that
 * no leader concludes a rollback of a site whose disks were never restored.
 */
final class SealChecker implements SimulatedNetwork.Observer {
  private record Origin(int actor, int partition) {}

  /** Per epoch, a sequence up to which all deltas belong to that epoch or an earlier one. */
  private record Deltas(int site, NavigableMap<Long, Long> sequencesByEpoch) {}

  private final SimulatedCluster cluster;
  private final Map<Origin, Deltas> deltasByOrigin = new HashMap<>();

  SealChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void observeMessage(Address source, Address destination, Message message) {
    if (message instanceof Status status && status.sender().equals(source)) {
      checkSeals(status);
      recordDeltas(status);
    } else if (message instanceof ShardReport report && !cluster.isRestored(source.site())) {
      checkVerdicts(source, report);
    }
  }

  private void recordDeltas(Status status) {
    int site = status.sender().site();
    if (cluster.isRestored(site)) {
      // The other sites may hold either branch.
      deltasByOrigin.values().removeIf(deltas -> deltas.site() == site);
      return;
    }
    deltasByOrigin
        .computeIfAbsent(
            new Origin(status.actor(), status.partition()), _ -> new Deltas(site, new TreeMap<>()))
        .sequencesByEpoch()
        .merge(
            status.admittedEpochs().get(status.actor()),
            status.appliedSequences().get(status.actor()),
            Math::max);
  }

  private void checkSeals(Status status) {
    for (BranchTip tip : status.tips()) {
      Deltas deltas = deltasByOrigin.get(new Origin(tip.actor(), status.partition()));
      long sealedEpoch = status.sealedEpochs().get(tip.actor());
      Map.Entry<Long, Long> known =
          deltas == null ? null : deltas.sequencesByEpoch().floorEntry(sealedEpoch);
      if (known != null && tip.sequence() < known.getValue()) {
        throw new Violation(
            "seal",
            "%s has sealed epoch=%d of actor=%d in partition=%d at sequence=%d, expected %d"
                .formatted(
                    status.sender(),
                    sealedEpoch,
                    tip.actor(),
                    status.partition(),
                    tip.sequence(),
                    known.getValue()));
      }
    }
  }

  private static void checkVerdicts(Address source, ShardReport report) {
    for (PartitionProgress progress : report.progress()) {
      if (progress.branches().divergedActors().contains(report.actor())) {
        throw new Violation(
            "verdict",
            "%s reports a rollback in partition=%d, but its site was never restored"
                .formatted(source, progress.partition()));
      }
    }
  }
}
