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
import java.util.stream.Stream;

/**
 * Computes {@link Epoch#asOfMillis}. Each site tells the others the times of its own last epoch,
 * and they adopt a site's time once they have all that the sender had of that site. A sender also
 * converts each time to the recipient's clock, and the earlier one counts, so a fast clock claims
 * no later write. Nor do two, if most of the sites have a correct one.
 */
final class AsOfPlanner {
  /** Beyond this many claims of one sender about one site, the newest replaces its predecessor. */
  private static final int MAX_PENDING_CLAIM_COUNT = 1024;

  /** Covers the delay of the updates that tell the other sites' clocks. */
  private static final long CLOCK_TOLERANCE_MILLIS = 1000;

  private record ClaimSource(int senderSite, int site) {}

  /**
   * The {@code epochs} of one site hold all writes that it acknowledged before {@code millis}, and
   * before {@code monotonicMillis} of the local clock.
   */
  private record Claim(int senderActor, VersionVector epochs, long millis, long monotonicMillis) {}

  private final Environment environment;
  private final ControlState state;
  private final List<SiteLink> links;
  private final Map<ClaimSource, Deque<Claim>> pendingClaims = new HashMap<>();

  /** By site, the latest {@link Claim#monotonicMillis} that this term has adopted. */
  private final Map<Integer, Long> adoptedMonotonicMillis = new HashMap<>();

  /** By site, the latest time that this term has not adopted only for lack of a retirement. */
  private final Map<Integer, Long> withheldMillis = new HashMap<>();

  /** By the number of an epoch that this term has planned, its times by the monotonic clock. */
  private final Map<Long, List<Long>> monotonicMillisByEpoch = new HashMap<>();

  AsOfPlanner(Environment environment, ControlState state, List<SiteLink> links) {
    this.environment = environment;
    this.state = state;
    this.links = links;
  }

  /** Returns {@link PeerUpdate#asOf} for the site of {@code link}. */
  PeerUpdate.AsOf createClaims(SiteLink link) {
    Epoch epoch = state.getEpoch();
    List<Integer> completeActors =
        IntStream.range(0, epoch.vector().size())
            .mapToObj(epoch.vector()::getActor)
            .filter(state::isComplete)
            .toList();
    List<Long> monotonicMillis = monotonicMillisByEpoch.get(epoch.number());
    Long peerOffsetMillis = link.findMinClockOffsetMillis();
    if (monotonicMillis == null || peerOffsetMillis == null) {
      return new PeerUpdate.AsOf(List.of(), List.of(), completeActors);
    }
    return new PeerUpdate.AsOf(
        epoch.asOfMillis(),
        monotonicMillis.stream().map(millis -> Math.max(0, millis + peerOffsetMillis)).toList(),
        completeActors);
  }

  /** Keeps the times of {@code update} until the epochs that they describe are admitted. */
  void recordClaims(PeerUpdate update) {
    // An epoch holds every write acknowledged before the origin proposed its successor.
    VersionVector vector = update.vector().with(update.actor(), update.getEpoch() - 1);
    PeerUpdate.AsOf asOf = update.asOf();
    long wallMillis = environment.clock().getWallMillis();
    long leadMillis = computeClockLeadMillis(wallMillis);
    for (int site = 0;
        site < Math.min(asOf.millis().size(), asOf.recipientMillis().size());
        site++) {
      long localMillis = asOf.recipientMillis().get(site);
      var claim =
          new Claim(
              update.actor(),
              selectSite(vector, site),
              Math.min(asOf.millis().get(site), localMillis - leadMillis),
              convertToMonotonicMillis(localMillis, wallMillis));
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
            if (isComplete
                && source.site() == source.senderSite()
                && hasOpenPredecessor(claim.senderActor(), vector)) {
              withheldMillis.merge(source.site(), claim.millis(), Math::max);
            } else if (isComplete && source.site() < asOfMillis.size()) {
              asOfMillis.set(
                  source.site(), Math.max(asOfMillis.get(source.site()), claim.millis()));
              adoptedMonotonicMillis.merge(source.site(), claim.monotonicMillis(), Math::max);
            }
          }
        });
    asOfMillis.set(environment.address().site(), wallMillis);
    monotonicMillisByEpoch.remove(number - 2);
    monotonicMillisByEpoch.put(
        number,
        IntStream.range(0, asOfMillis.size())
            .mapToObj(
                site ->
                    Math.max(
                        convertToMonotonicMillis(asOfMillis.get(site), wallMillis),
                        adoptedMonotonicMillis.getOrDefault(site, Long.MIN_VALUE)))
            .toList());
    return asOfMillis.stream().map(millis -> Math.min(millis, wallMillis)).toList();
  }

  /**
   * Returns the time up to which the running incarnation of {@code site} has replicated, if {@link
   * Epoch#asOfMillis} may lack it, or else 0.
   */
  long getWithheldMillis(int site) {
    return withheldMillis.getOrDefault(site, 0L);
  }

  /** Until its retirement, a rejoin can bring more writes of such an incarnation. */
  private boolean hasOpenPredecessor(int actor, VersionVector vector) {
    return listOtherIncarnations(actor, vector)
        .anyMatch(other -> !state.getEpoch().closedActors().contains(other));
  }

  /** Returns by how much the local clock is ahead of those of most of the known sites. */
  private long computeClockLeadMillis(long wallMillis) {
    long localOffsetMillis = wallMillis - convertToMonotonicMillis(wallMillis, wallMillis);
    List<Long> offsets =
        Stream.concat(
                Stream.of(localOffsetMillis),
                links.stream()
                    .filter(link -> !state.getLayout().isRetired(link.getSite()))
                    .map(SiteLink::findMinClockOffsetMillis)
                    .filter(Objects::nonNull))
            .sorted()
            .toList();
    long leadMillis = localOffsetMillis - offsets.get(offsets.size() / 2);
    return leadMillis > CLOCK_TOLERANCE_MILLIS ? leadMillis : 0;
  }

  /** A time after {@code wallMillis}, the present one, counts as the present. */
  private long convertToMonotonicMillis(long millis, long wallMillis) {
    return TimeUnit.NANOSECONDS.toMillis(environment.clock().getMonotonicNanos())
        - Math.max(0, wallMillis - millis);
  }

  /** Returns the running actors for which a {@link ControlCommand.MarkComplete} is due. */
  List<Integer> listNewlyCompleteActors() {
    List<PeerUpdate> updates =
        links.stream().map(SiteLink::findMergeableUpdate).filter(Objects::nonNull).toList();
    int localActor = state.getLayout().actor();
    return Stream.concat(Stream.of(localActor), updates.stream().map(PeerUpdate::actor))
        .filter(actor -> !state.isComplete(actor))
        .filter(
            actor ->
                updates.stream()
                        .anyMatch(
                            update ->
                                update.asOf().completeActors().contains(actor)
                                    && coversFormerWrites(actor, update))
                    || (actor != localActor && hasFormerWrites(actor)))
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
          update != null && update.vector().get(actor) > 0 && coversFormerWrites(actor, update);
      if (!isCovered && !state.getLayout().isRetired(link.getSite())) {
        return false;
      }
    }
    return true;
  }

  private boolean coversFormerWrites(int actor, PeerUpdate update) {
    return listOtherIncarnations(actor, update.vector())
        .allMatch(other -> update.vector().get(other) <= state.getEpoch().vector().get(other));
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
