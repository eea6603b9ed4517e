package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Environment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Computes {@link Epoch#asOfMillis}. */
final class AsOfPlanner {
  private final Environment environment;
  private final ControlState state;
  private final ReceivedHistory received;
  private final List<SiteLink> links;

  /** The actors for which {@link #hasFormerWrites} has held in this term. */
  private final Set<Integer> completeActors = new HashSet<>();

  AsOfPlanner(
      Environment environment, ControlState state, ReceivedHistory received, List<SiteLink> links) {
    this.environment = environment;
    this.state = state;
    this.received = received;
    this.links = links;
  }

  /**
   * An epoch holds every write acknowledged before the origin proposed its successor. A time may
   * fall, because an earlier one may have come from a fast clock.
   */
  List<Long> planAsOfMillis(VersionVector vector, List<HistorySegment> admitted, long wallMillis) {
    Epoch current = state.findEpoch();
    List<Long> asOfMillis = new ArrayList<>(current == null ? List.of() : current.asOfMillis());
    // While a site is being added, the vector may name it before this node's configuration does.
    int siteCount =
        Math.max(
            environment.cluster().sites().size(),
            Actor.getSite(vector.getActor(vector.size() - 1)) + 1);
    while (asOfMillis.size() < siteCount) {
      asOfMillis.add(0L);
    }
    for (HistorySegment segment : admitted) {
      int actor = segment.actor();
      if (completeActors.contains(actor) || hasFormerWrites(actor, vector)) {
        completeActors.add(actor);
        long epoch =
            Math.min(vector.get(actor) + 1, received.getContiguousEnd(actor, vector.get(actor)));
        asOfMillis.set(Actor.getSite(actor), received.getSummary(actor, epoch).wallMillis());
      }
    }
    asOfMillis.set(environment.address().site(), wallMillis);
    return asOfMillis.stream().map(millis -> Math.min(millis, wallMillis)).toList();
  }

  /**
   * Returns whether {@code vector} has all that any site holds of the other incarnations of {@code
   * actor}'s site.
   */
  private boolean hasFormerWrites(int actor, VersionVector vector) {
    if (listOtherIncarnations(actor, vector)
        .allMatch(
            other ->
                Actor.isSalvageActor(other) || state.getEpoch().closedActors().contains(other))) {
      return true;
    }
    for (SiteLink link : links) {
      PeerUpdate update = link.findLastUpdate();
      // Only an update that names the actor is certain to postdate its predecessors.
      boolean isCovered =
          update != null
              && update.vector().get(actor) > 0
              && listOtherIncarnations(actor, update.vector())
                  .allMatch(other -> update.vector().get(other) <= vector.get(other));
      if (!isCovered && !state.getLayout().isRetired(link.getSite())) {
        return false;
      }
    }
    return true;
  }

  private static IntStream listOtherIncarnations(int actor, VersionVector vector) {
    return IntStream.range(0, vector.size())
        .map(vector::getActor)
        .filter(other -> other != actor && Actor.getSite(other) == Actor.getSite(actor));
  }
}
