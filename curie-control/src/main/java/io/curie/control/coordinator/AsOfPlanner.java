package io.curie.control.coordinator;

import io.curie.control.api.Epoch;
import io.curie.crdt.Actor;
import io.curie.crdt.VersionVector;
import io.curie.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Computes {@link Epoch#asOfMillis}. Each site tells the others the times of its own last epoch,
 * and they adopt a site's time once they have all that the sender had of that site. A sender first
 * subtracts as much as its clock may be ahead of the recipient's, so a fast clock claims no later
 * write.
 */
final class AsOfPlanner {
  /** Beyond this many claims of one sender about one site, the newest replaces its predecessor. */
  private static final int MAX_PENDING_CLAIM_COUNT = 1024;

  private record ClaimSource(int senderSite, int site) {}

  /** The {@code epochs} of one site hold all writes that it acknowledged before {@code millis}. */
  private record Claim(int senderActor, VersionVector epochs, long millis) {}

  private final Environment environment;
  private final ControlState state;
  private final List<SiteLink> links;
  private final Map<ClaimSource, Deque<Claim>> pendingClaims = new HashMap<>();

  /** By epoch number, the wall clock minus the monotonic one when this term planned the epoch. */
  private final Map<Long, Long> clockOffsetMillisByEpoch = new HashMap<>();

  AsOfPlanner(Environment environment, ControlState state, List<SiteLink> links) {
    this.environment = environment;
    this.state = state;
    this.links = links;
  }

  /** Returns {@link PeerUpdate#asOfMillis} for the site of {@code link}. */
  List<Long> listClaimedMillis(SiteLink link) {
    Epoch epoch = state.getEpoch();
    Long localOffsetMillis = clockOffsetMillisByEpoch.get(epoch.number());
    Long peerOffsetMillis = link.findMinClockOffsetMillis();
    if (localOffsetMillis == null || peerOffsetMillis == null) {
      return List.of();
    }
    long maxSkewMillis = Math.max(0, localOffsetMillis - peerOffsetMillis);
    return epoch.asOfMillis().stream().map(millis -> Math.max(0, millis - maxSkewMillis)).toList();
  }

  /** Keeps the times of {@code update} until the epochs that they describe are admitted. */
  void recordClaims(PeerUpdate update) {
    // An epoch holds every write acknowledged before the origin proposed its successor.
    VersionVector vector = update.vector().with(update.actor(), update.getEpoch() - 1);
    for (int site = 0; site < update.asOfMillis().size(); site++) {
      var claim =
          new Claim(update.actor(), selectSite(vector, site), update.asOfMillis().get(site));
      Deque<Claim> claims =
          pendingClaims.computeIfAbsent(
              new ClaimSource(update.getSite(), site), _ -> new ArrayDeque<>());
      Claim last = claims.peekLast();
      if (last != null && !claim.epochs().covers(last.epochs())) {
        // A rebuilt sender's former epochs may never arrive.
        claims.clear();
      } else if (claims.size() == MAX_PENDING_CLAIM_COUNT) {
        claims.removeLast();
      }
      claims.addLast(claim);
    }
  }

  /** Returns the times of the next epoch, which has {@code vector}. */
  List<Long> planAsOfMillis(long number, VersionVector vector, long wallMillis) {
    clockOffsetMillisByEpoch.remove(number - 2);
    clockOffsetMillisByEpoch.put(
        number,
        wallMillis - TimeUnit.NANOSECONDS.toMillis(environment.clock().getMonotonicNanos()));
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
    pendingClaims.forEach(
        (source, claims) -> {
          while (!claims.isEmpty() && vector.covers(claims.getFirst().epochs())) {
            Claim claim = claims.removeFirst();
            // An incarnation cannot know whether it had predecessors.
            boolean isComplete =
                source.site() != source.senderSite() || state.isComplete(claim.senderActor());
            if (isComplete && source.site() < asOfMillis.size()) {
              asOfMillis.set(
                  source.site(), Math.max(asOfMillis.get(source.site()), claim.millis()));
            }
          }
        });
    asOfMillis.set(environment.address().site(), wallMillis);
    return asOfMillis.stream().map(millis -> Math.min(millis, wallMillis)).toList();
  }

  /** Returns the running actors for which a {@link ControlCommand.MarkComplete} is due. */
  List<Integer> listNewlyCompleteActors() {
    return links.stream()
        .map(SiteLink::findMergeableUpdate)
        .filter(Objects::nonNull)
        .map(PeerUpdate::actor)
        .filter(actor -> !state.isComplete(actor) && hasFormerWrites(actor))
        .toList();
  }

  /**
   * Returns whether the last epoch has all that any site holds of the other incarnations of {@code
   * actor}'s site.
   */
  private boolean hasFormerWrites(int actor) {
    VersionVector vector = state.getEpoch().vector();
    List<Long> asOfMillis = state.getEpoch().asOfMillis();
    int site = Actor.getSite(actor);
    if (vector.get(actor) > 0
        && listOtherIncarnations(actor, vector).findAny().isEmpty()
        && site < asOfMillis.size()
        && asOfMillis.get(site) > 0) {
      // The time can only be this actor's, so another site or an earlier release has accepted it.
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

  private static VersionVector selectSite(VersionVector vector, int site) {
    VersionVector selected = VersionVector.EMPTY;
    for (int index = 0; index < vector.size(); index++) {
      if (Actor.getSite(vector.getActor(index)) == site) {
        selected = selected.with(vector.getActor(index), vector.getCounter(index));
      }
    }
    return selected;
  }
}
