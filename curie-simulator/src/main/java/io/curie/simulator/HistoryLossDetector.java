package io.curie.simulator;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.partition.catchup.CatchUpMessage;
import io.curie.partition.history.HistoryGap;
import io.curie.partition.history.HistoryMessage;
import io.curie.runtime.Address;
import io.curie.runtime.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the partitions in which the loss of an incarnation met an open gap: a catch-up from it had
 * delivered writes, and after its loss the receiver asks for whatever remains of their history, or
 * learns from a site that has already done so which part is missing.
 */
final class HistoryLossDetector implements SimulatedNetwork.Observer {
  private record Receiver(int site, int wipeCount, int partition) {}

  private record Transfer(int sourceSite, int sourceWipeCount, HistoryGap range) {}

  /** The history of the writes that {@code site} made in {@code partition}. */
  record Origin(int site, int partition) {}

  private final SimulatedCluster cluster;
  private final Map<Receiver, VersionVector> appliedSequences = new HashMap<>();
  private final SetMultimap<Receiver, Transfer> transfers = LinkedHashMultimap.create();
  private final Set<Origin> interruptedOrigins = new HashSet<>();

  HistoryLossDetector(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  boolean wasInterrupted(Origin origin) {
    return interruptedOrigins.contains(origin);
  }

  @Override
  public void observeMessage(Address source, Address destination, Message message) {
    switch (message) {
      case CatchUpMessage.RowRequest request ->
          appliedSequences.put(getReceiver(source, request.partition()), request.sequences());
      case CatchUpMessage.RowChunk chunk when chunk.pinSequences() != null ->
          recordTransfer(
              source.site(), getReceiver(destination, chunk.partition()), chunk.pinSequences());
      case HistoryMessage.Pull pull when pull.acceptsPartial() -> recordLoss(source, pull);
      case HistoryMessage.Items items when items.missingRange() != null ->
          recordLoss(destination, items.pull());
      default -> {}
    }
  }

  private void recordLoss(Address receiver, HistoryMessage.Pull pull) {
    if (hasLostSource(getReceiver(receiver, pull.partition()), pull.gap())) {
      interruptedOrigins.add(new Origin(Actor.getSite(pull.gap().actor()), pull.partition()));
    }
  }

  private void recordTransfer(int sourceSite, Receiver receiver, VersionVector pinSequences) {
    VersionVector applied = appliedSequences.getOrDefault(receiver, VersionVector.EMPTY);
    for (int index = 0; index < pinSequences.size(); index++) {
      int actor = pinSequences.getActor(index);
      if (pinSequences.get(actor) > applied.get(actor)) {
        var range = new HistoryGap(actor, applied.get(actor), pinSequences.get(actor));
        transfers.put(receiver, new Transfer(sourceSite, cluster.getWipeCount(sourceSite), range));
      }
    }
  }

  private boolean hasLostSource(Receiver receiver, HistoryGap gap) {
    return transfers.get(receiver).stream()
        .anyMatch(
            transfer ->
                transfer.range().overlaps(gap)
                    && transfer.sourceWipeCount() < cluster.getWipeCount(transfer.sourceSite()));
  }

  private Receiver getReceiver(Address address, int partition) {
    return new Receiver(address.site(), cluster.getWipeCount(address.site()), partition);
  }
}
